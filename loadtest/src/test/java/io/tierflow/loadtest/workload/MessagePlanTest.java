package io.tierflow.loadtest.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.Resource;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class MessagePlanTest {
  private static final int SHIPMENT_COUNT = 500_000;

  @ParameterizedTest
  @CsvSource({"SHIPMENT, 463, 3000, 2850", "SIMPLE, 461.5, 0, 900"})
  void hasTheRatesOfTheWorkloadFromTheFirstMessageOn(
      Workload workload, double endRate, double customsRate, double notifyRate) {
    MessagePlan plan = new MessagePlan(workload, 1, 0);
    List<Message> messages =
        IntStream.range(0, SHIPMENT_COUNT)
            .mapToObj(shipment -> plan.getMessage(shipment, plan.getResumePosition(shipment)))
            .toList();
    // One message per creation goes to the new shipment instead of the population.
    double rate = workload.getShipmentMessageRate() - endRate;

    assertRate(messages, rate, message -> message.position() == Message.CLOSE, endRate);
    assertRate(messages, rate, message -> message.stream() == Message.Stream.CUSTOMS, customsRate);
    assertRate(messages, rate, Message::notifies, notifyRate);
  }

  private static void assertRate(
      List<Message> messages, double totalRate, Predicate<Message> filter, double expectedRate) {
    assertThat(totalRate * messages.stream().filter(filter).count() / messages.size())
        .isCloseTo(expectedRate, withinPercentage(3));
  }

  @Test
  void drawsServiceTimesWithTheDefinedPercentiles() {
    SplittableRandom random = new SplittableRandom(1);
    List<Double> timesMs = new ArrayList<>();
    for (int i = 0; i < 200_000; i++) {
      timesMs.add(Workload.SHIPMENT.drawServiceNanos(random) / 1e6);
    }
    timesMs.sort(null);

    assertThat(timesMs.get(100_000)).isCloseTo(100, withinPercentage(3));
    assertThat(timesMs.get(198_000)).isCloseTo(2_000, withinPercentage(3));
  }

  @ParameterizedTest
  @CsvSource({"SHIPMENT, 500", "SIMPLE, 300"})
  void padsVariablesToTheDefinedSizes(Workload workload, int startBytes) {
    MessagePlan plan = new MessagePlan(workload, 1, 0);
    RequestFactory requests =
        new RequestFactory(
            new ProcessModels(workload, ""),
            plan,
            Duration.ofMinutes(10),
            "run",
            "run",
            0,
            new SplittableRandom(1));

    assertThat(requests.createCreation(7, 0).getVariables()).hasSize(startBytes);
    assertThat(requests.createCreation(7, Message.CLOSE).getVariables()).hasSize(startBytes);
    assertThat(requests.createPublication(plan.getMessage(7, 3)).getVariables()).hasSize(150);
  }

  @ParameterizedTest
  @EnumSource
  void sharesNoNameWithAnApplication(Workload workload) throws IOException {
    Pattern names =
        Pattern.compile(
            "<\\w+:(?:process id|(?:message|signal) [^>]*name|\\w+ [^>]*?\\b(?:type|processId))=\"([^\"]+)");
    for (Resource resource :
        new ProcessModels(workload, "").createDeployment().getResourcesList()) {
      assertThat(names.matcher(resource.getContent().toStringUtf8()).results())
          .map(match -> match.group(1))
          .filteredOn(name -> !name.startsWith("bpmn:"))
          .hasSizeGreaterThan(1)
          .allMatch(name -> name.startsWith("tierflow-"));
    }
  }

  @Test
  void suffixesProcessIdsAndJobTypesWithTheShard() throws IOException {
    String model =
        new ProcessModels(Workload.SHIPMENT, "b")
            .createDeployment()
            .getResources(0)
            .getContent()
            .toStringUtf8();

    assertThat(model)
        .contains(
            "process id=\"tierflow-shipment-b\"",
            "bpmnElement=\"tierflow-shipment-b\"",
            "type=\"tierflow-send-invoice-b\"")
        .contains("serviceTask id=\"send-invoice\"")
        .doesNotContain("type=\"tierflow-notify-customer\"");
  }
}
