package io.tierflow.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceRequest;
import io.tierflow.bpmn.ProcessCache;
import io.tierflow.gateway.call.Outcome;
import io.tierflow.gateway.deployment.Deployer;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Resource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The cache skips the design-time validators, so the compiler also sees malformed models. */
class DeployerTest {
  private final List<Deployment> submitted = new ArrayList<>();
  private final ControlResponse.Builder response = ControlResponse.newBuilder();
  private final Deployer deployer =
      new Deployer(
          ProcessCache.createTrusting(),
          FeatureLevels.SUPPORTED::getMax,
          Runnable::run,
          (request, _, callback) -> {
            submitted.add(request.getDeploy());
            callback.accept(response.build());
          });

  @Test
  void submitsTheIndexTablesAndTheStartNames() {
    deployDocuments(60_000, repeatText(2, index -> createProcess("p" + index, 1)));

    Resource resource = submitted.getFirst().getResources(0);
    assertThat(resource.getIndexTables().toStringUtf8()).contains("\"p0\"", "\"p1\"");
    assertThat(resource.getStartNamesList())
        .extracting(Resource.StartName::getProcessIndex)
        .containsExactly(0, 1);
    assertThat(resource.getStartNames(0).getHash()).isEqualTo(resource.getStartNames(1).getHash());
  }

  @Test
  void refusesWhatOneStepCouldNotPublishBeforeTheCommit() {
    assertRefused(
        "2001 processes; the limit is 2000",
        repeatText(2_001, index -> createProcess("p" + index, 0)));
    assertRefused("4001 message and signal start events", createProcess("p", 4_001));
    assertRefused("longer than 1024 bytes", createProcess("p".repeat(1_025), 0));
  }

  /** Punctuation in a string counts as tokens, which makes the models quick to compile. */
  @Test
  void refusesResourcesThatAreTooLargeTogetherOnceCompiled() {
    String process =
        """
        <process id='p%d' isExecutable='true'><serviceTask id='task'><extensionElements>
          <zeebe:taskDefinition type='="%s"'/>
        </extensionElements></serviceTask></process>
        """;
    assertRefused(
        "bytes once compiled",
        IntStream.range(0, 8)
            .mapToObj(index -> process.formatted(index, ",".repeat(60_000)))
            .toArray(String[]::new));
  }

  @Test
  void anUnexpectedExceptionOfTheCompilerIsARefusal() {
    assertRefused(
        "the compiler cannot process it",
        """
        <process id='p' isExecutable='true'>
          <subProcess id='handler' triggeredByEvent='true'>
            <startEvent id='start'><signalEventDefinition signalRef='signal'/></startEvent>
            <endEvent/>
          </subProcess>
        </process>
        """);
  }

  @Test
  void dropsADeploymentWhoseCallHasTimedOut() {
    assertThat(deployDocuments(0, createProcess("p", 0)).call().outcome())
        .isEqualTo(Outcome.UNAVAILABLE);
    assertThat(submitted).isEmpty();
  }

  @Test
  void reportsAnUnsentDeploymentAsRetryable() {
    response.setStatus(ControlResponse.Status.UNAVAILABLE);

    assertThat(deployDocuments(60_000, createProcess("p", 1)).call().outcome())
        .isEqualTo(Outcome.UNAVAILABLE);
  }

  private void assertRefused(String reason, String... documentBodies) {
    Deployer.Result result = deployDocuments(60_000, documentBodies);
    assertThat(result.call().outcome()).isEqualTo(Outcome.INVALID_ARGUMENT);
    assertThat(result.call().response().getErrorMessage()).contains(reason);
    assertThat(submitted).isEmpty();
  }

  private Deployer.Result deployDocuments(long timeoutMillis, String... documentBodies) {
    String document =
        """
        <definitions xmlns='http://www.omg.org/spec/BPMN/20100524/MODEL' targetNamespace='test'
            xmlns:zeebe='http://camunda.org/schema/zeebe/1.0'>
          <signal id='signal' name='alert'/>%s
        </definitions>
        """;
    DeployResourceRequest.Builder request = DeployResourceRequest.newBuilder();
    for (String body : documentBodies) {
      request
          .addResourcesBuilder()
          .setName("test.bpmn")
          .setContent(ByteString.copyFromUtf8(document.formatted(body)));
    }
    List<Deployer.Result> results = new ArrayList<>();
    deployer.deployResources(
        request.build(), new CallOptions(timeoutMillis, null, () -> false), results::add);
    return results.getFirst();
  }

  private static String createProcess(String processId, int signalStartCount) {
    String startEvent =
        "<startEvent id='%s-%d'><signalEventDefinition signalRef='signal'/></startEvent>";
    return "<process id='%s' isExecutable='true'>%s</process>"
        .formatted(
            processId,
            repeatText(signalStartCount, index -> startEvent.formatted(processId, index)));
  }

  private static String repeatText(int count, IntFunction<String> createText) {
    return IntStream.range(0, count).mapToObj(createText).collect(Collectors.joining());
  }
}
