package io.tierflow.integration.client;

import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.grpc.Status.Code.OUT_OF_RANGE;
import static io.grpc.Status.Code.UNIMPLEMENTED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.camunda.client.api.CamundaFuture;
import io.camunda.client.api.search.enums.IncidentErrorType;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.camunda.zeebe.model.bpmn.BpmnModelInstance;
import io.tierflow.integration.support.ClusterTest;
import io.tierflow.integration.support.NodeEndpoints;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The documented limits, and models that would occupy a partition if the engine let them. */
class LimitsTest extends ClusterTest {
  private static final int MIB = 1 << 20;

  /** A run's budget, and one step that reads, splits and writes the largest variable. */
  private static final double MAX_RUN_WORK = 1_500_000;

  /** The metric is the maximum of at least the last minute, on any node's partitions. */
  @AfterEach
  void assertThatNoEngineHeldItsEventLoop() throws Exception {
    assertThat(readMetric("tierflow_engine_run_work_max").getMax()).isLessThan(MAX_RUN_WORK);
    assertThat(readMetric("tierflow_engine_failures_total").getSum()).isZero();
  }

  @Test
  void yieldsBetweenCostlyExpressions() throws Exception {
    deployModel(
        startModel()
            // Only this one is cheap enough for the event loop, so the metric must count it.
            .scriptTask("onLoop")
            .zeebeExpression("sum(for i in 1..500 return i)")
            .zeebeResultVariable("smallSum")
            .scriptTask("sum")
            .zeebeExpression("sum(for i in 1..5000 return i)")
            .zeebeResultVariable("sum")
            .multiInstance(loop ->
                loop.zeebeInputCollectionExpression("for i in 1..100 return i")
                    .zeebeOutputCollection("sums")
                    .zeebeOutputElementExpression("sum"))
            .done());

    JsonNode sums = parseJson(runInstance("{}")).path("sums");

    assertThat(sums).hasSize(100).allMatch(sum -> sum.asInt() == 12_502_500);
    assertThat(readMetric("tierflow_engine_run_work_max").getMax()).isGreaterThan(10_000);
  }

  @Test
  void saysThatAnInstanceWithTooLargeAResultHasCompleted() {
    deployModel(createScript("text"));
    String variables = "{'text':'" + "x".repeat(3 * MIB) + "'}";

    String message = assertRejected(OUT_OF_RANGE, () -> runInstance(variables));
    HttpResponse<String> response =
        sendRest(
            "POST",
            "/process-instances",
            "{'processDefinitionId':'%s','awaitCompletion':true,'variables':%s}"
                .formatted(processId, variables));

    assertThat(response.statusCode()).isEqualTo(507);
    assertThat(List.of(message, response.body()))
        .allSatisfy(text -> assertThat(text).containsPattern("instance \\d+ completed.*4190208"));
    assertThat(
            prepareCreation(variables)
                .withResult()
                .fetchVariables("r")
                .execute()
                .getVariablesAsMap())
        .containsOnlyKeys("r");
  }

  @ParameterizedTest
  @EnumSource(Protocol.class)
  void refusesOversizedRequests(Protocol protocol) {
    client.close();
    client = configureClient(0, protocol).defaultRequestTimeout(TIMEOUT).build();
    deployOneTask();
    String longText = "é".repeat(513);

    assertRefused("4", () -> createInstance("{'a':'" + "x".repeat(4 * MIB) + "'}"));
    assertRefused("128", () -> createInstance("{'a':" + "[".repeat(128) + "]".repeat(128) + "}"));
    assertRefused("1024", () -> createInstance("{'" + "n".repeat(1025) + "':1}"));
    assertRefused(
        "10000",
        () ->
            createInstance(
                IntStream.rangeClosed(0, 10_000)
                    .mapToObj("'v%d':0"::formatted)
                    .collect(Collectors.joining(",", "{", "}"))));
    assertRefused("1024", () -> publishMessage(longText, "k", "{}"));
    assertRefused("1024", () -> publishMessage("m", longText, "{}"));
    assertRefused("1024", prepareMessage("m", "k", "{}").messageId(longText)::execute);
    assertRefused("1024", prepareActivation(longText, 1)::execute);
    assertRefused(
        "1024",
        prepareActivation("work", 1).fetchVariables(Collections.nCopies(1025, "a"))::execute);
    assertRefused("256", prepareCreation("{}").businessId("b".repeat(257))::execute);
    assertRefused(
        "runtimeInstructions", prepareCreation("{}").terminateAfterElement("work")::execute);
    assertRefused("tenantId", prepareCreation("{}").tenantId("other")::execute);
    assertNoJob("work");

    createInstance(
        "{'a':'" + "x".repeat(3 * MIB) + "','b':" + "[".repeat(126) + "]".repeat(126) + "}");
    assertThat((String) activateJob("work").getVariable("a")).hasSize(3 * MIB);
  }

  @Test
  void refusesMalformedRestRequests() {
    String publication = "{'name':'m','variables':%s}";
    for (String variables : List.of("[1]", "{'a':" + "9".repeat(1001) + "}", "{'a':}")) {
      assertThat(sendRest("POST", "/messages/publication", publication.formatted(variables)))
          .returns(400, HttpResponse::statusCode);
    }
    assertThat(sendRest("POST", "/incidents/search", "{'page':{'limit':1001}}"))
        .returns(400, HttpResponse::statusCode);
  }

  @Test
  void answersUnimplementedForMissingMethods() {
    assertRejected(UNIMPLEMENTED, client.newEvaluateConditionalCommand().variable("a", 1)::execute);
  }

  @Test
  void refusesOversizedAndUnsafeModels() {
    String model = Bpmn.convertToString(createScript("1"));
    String extension = "<extensionElements>";

    assertModelRefused("4", model + " ".repeat(4 * MIB));
    assertModelRefused(
        "DOCTYPE",
        model.replaceFirst("\\?>", "?><!DOCTYPE d [<!ENTITY e SYSTEM \"absent.txt\">]>"));
    assertModelRefused(
        "64",
        model.replace(extension, extension + "<a xmlns=\"urn:a\">".repeat(70) + "</a>".repeat(70)));
    assertModelRefused(
        "10000", model.replace(extension, extension + "<a xmlns=\"urn:a\"/>".repeat(10_001)));
    assertRefused("65536", () -> deployModel(createScript("1" + " ".repeat(65_536) + "+ 1")));
    assertRefused("script", () -> deployModel(createScript("[".repeat(300) + "]".repeat(300))));
    assertRefused("script", () -> deployModel(createScript("1 +")));
    assertRefused(
        "xternal",
        () ->
            deployModel(
                createScript(
                    "{f: function(x) external {java: {class: \"java.lang.Math\", method signature:"
                        + " \"cos(double)\"}}, r: f(0)}.r")));
    assertModelRefused(
        "complexGateway", model.replace("</process>", "<complexGateway id=\"g\"/></process>"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(for i in 1..1000000000 return i)",
        "count(for a in 1..999, b in 1..999, c in 1..999 return a)",
        "for i in 1..40 return if i = 1 then \"x\" else partial[-1] + partial[-1]",
        "10 ** 999999999",
        "matches(\"aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa!\", \"^(.*a){30}$\")"
      })
  void raisesAnIncidentForAnExpensiveExpression(String expression) {
    deployModel(createScript(expression));

    long instanceKey = createInstance("{}");

    awaitIncident(instanceKey, IncidentErrorType.EXTRACT_VALUE_ERROR);
  }

  @Test
  void raisesAnIncidentForACorrelationKeyThatNoMessageCanHave() {
    deployModel(startModel().intermediateCatchEvent().message(setMessage("go", "key")).done());

    long instanceKey = createInstance("{'key':'" + "é".repeat(513) + "'}");

    assertThat(awaitIncident(instanceKey, IncidentErrorType.EXTRACT_VALUE_ERROR).getErrorMessage())
        .contains("1024 bytes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"rates.dmn", "approval.form"})
  void namesAnInvalidDecisionOrForm(String name) {
    assertRefused(
        "Resource '" + name + "' is invalid",
        client.newDeployResourceCommand().addResourceStringUtf8("{}", name)::execute);
  }

  @Test
  void servesAKeyWithManyExpiredMessages() {
    for (int round = 0; round < 10; round++) {
      IntStream.range(0, 200)
          .mapToObj(index ->
              prepareMessage("neighbor", "k", "{'isExpired':true}")
                  .timeToLive(Duration.ofMillis(1))
                  .send())
          .toList()
          .forEach(CamundaFuture::join);
    }

    runNeighbors(() -> true);
  }

  @Test
  void servesTheSlotOfAnEndlessLoop() {
    deployModel(
        startModel()
            .intermediateCatchEvent()
            .message(setMessage("go", "key"))
            .scriptTask("loop")
            .zeebeExpression("count + 1")
            .zeebeResultVariable("count")
            .exclusiveGateway()
            .connectTo("loop")
            .done());
    long instanceKey = createInstance("{'key':'k','count':0}");
    String witnessId = qualifyName("witness");
    deployModel(
        Bpmn.createExecutableProcess(witnessId)
            .startEvent()
            .intermediateCatchEvent()
            .message(setMessage("go", "key"))
            .done());
    var witness =
        client
            .newCreateInstanceCommand()
            .bpmnProcessId(witnessId)
            .latestVersion()
            .variable("key", "k");
    long witnessKey = witness.execute().getProcessInstanceKey();
    // The publication is answered only at the loop's incident, which can outlast its deadline.
    prepareMessage("go", "k", "{}").timeToLive(Duration.ZERO).send();

    // The witness ends once the message is published, and a later one is created during the loop.
    awaitEnd(witnessKey);
    long laterKey = witness.execute().getProcessInstanceKey();
    runNeighbors(() ->
        sendRest("POST", "/incidents/search", "{}").body().contains(Long.toString(instanceKey)));

    // The keys of one slot increase.
    assertThat(awaitIncident(instanceKey, IncidentErrorType.UNKNOWN).getIncidentKey())
        .isGreaterThan(laterKey);
    assertThat(getInstance(instanceKey).at("/variables/count").asLong()).isGreaterThan(100_000);
    client.newCancelInstanceCommand(laterKey).execute();
    client.newCancelInstanceCommand(instanceKey).execute();
    awaitEnd(instanceKey);
  }

  @Test
  void servesTheSlotOfAFanOut() {
    deployModel(
        startModel()
            .intermediateCatchEvent()
            .message(setMessage("go", "key"))
            .serviceTask("work", setJobType("work"))
            .multiInstance(
                loop -> loop.zeebeInputCollectionExpression("items").zeebeInputElement("item"))
            .done());
    long instanceKey =
        createInstance("{'key':'k','items':" + IntStream.range(0, 100_000).boxed().toList() + "}");
    publishMessage("go", "k", "{}");
    AtomicInteger jobCount = new AtomicInteger();

    runNeighbors(() -> {
      var activation = prepareActivation("work", 5000).fetchVariables("item");
      return jobCount.addAndGet(activation.execute().getJobs().size()) >= 2000;
    });

    client.newCancelInstanceCommand(instanceKey).execute();
    awaitEnd(instanceKey);
    runNeighbors(() -> true);
  }

  /** Runs short instances in the slot of the key "k": at least 50, and until {@code isDone}. */
  private void runNeighbors(BooleanSupplier isDone) {
    String id = qualifyName("neighbor");
    deployModel(
        Bpmn.createExecutableProcess(id)
            .startEvent()
            .intermediateCatchEvent()
            .message(setMessage("neighbor", "\"k\""))
            .done());
    for (int index = 0; index < 50 || !isDone.getAsBoolean(); index++) {
      publishMessage("neighbor", "k", "{}");
      var creation = client.newCreateInstanceCommand().bpmnProcessId(id).latestVersion();
      assertJson(creation.withResult().execute().getVariables(), "{}");
    }
  }

  /** Returns the values of {@code metricName} on all nodes. */
  private static DoubleSummaryStatistics readMetric(String metricName) throws Exception {
    DoubleSummaryStatistics values = new DoubleSummaryStatistics();
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      NodeEndpoints.forNode(cluster, nodeId)
          .fetchPage("/metrics")
          .body()
          .lines()
          .filter(line -> line.startsWith(metricName + " "))
          .forEach(line -> values.accept(Double.parseDouble(line.substring(metricName.length()))));
    }
    assertThat(values.getCount()).as("nodes with " + metricName).isEqualTo(3);
    return values;
  }

  private BpmnModelInstance createScript(String expression) {
    return startModel()
        .scriptTask("script")
        .zeebeExpression(expression)
        .zeebeResultVariable("r")
        .done();
  }

  private void assertModelRefused(String expectedText, String model) {
    assertRefused(expectedText, () -> deployResource(model.getBytes(UTF_8)));
  }

  private static void assertRefused(String expectedText, ThrowingCallable call) {
    String message = assertRejected(INVALID_ARGUMENT, call);
    assertThat(message.replace(",", "")).contains(expectedText);
  }
}
