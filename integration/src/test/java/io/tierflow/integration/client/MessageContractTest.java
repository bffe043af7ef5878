package io.tierflow.integration.client;

import static io.grpc.Status.Code.ALREADY_EXISTS;
import static io.grpc.Status.Code.FAILED_PRECONDITION;
import static io.grpc.Status.Code.NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.api.CamundaFuture;
import io.camunda.client.api.response.ActivatedJob;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.tierflow.integration.support.BothProtocolsTest;
import io.tierflow.protocol.Keys;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Zeebe's correlation rules. */
class MessageContractTest extends BothProtocolsTest {
  @Test
  void correlatesOncePerProcessIdAndKeepsTheMessageBuffered() {
    deployReceiver(processId, "first");
    deployReceiver(qualifyName("other"), "other");
    long first = createInstance("{'key':'k'}");
    publishMessage("go", "k", "{'value':1}");
    assertJson(activateJob("first").getVariables(), "{'key':'k','value':1}");
    deployReceiver(processId, "second");

    long second = createInstance("{'key':'k'}");
    client
        .newCreateInstanceCommand()
        .bpmnProcessId(qualifyName("other"))
        .latestVersion()
        .variable("key", "k")
        .execute();

    assertJson(activateJob("other").getVariables(), "{'key':'k','value':1}");
    assertNoJob("second");
    assertThat(getActiveElementIds(second)).contains("wait");
    assertThat(getInstance(first).path("processDefinitionVersion").asInt()).isEqualTo(1);
  }

  @Test
  void dropsUnmatchedMessagesAtTheEndOfTheirTimeToLive() throws InterruptedException {
    deployReceiver(processId, "work");
    var unbuffered = prepareMessage("go", "k", "{'value':1}").timeToLive(Duration.ZERO);
    unbuffered.messageId("a").execute();
    unbuffered.execute();
    var expiring = prepareMessage("go", "k", "{'value':2}").timeToLive(Duration.ofMillis(100));
    expiring.messageId("b").execute();
    Thread.sleep(500);
    long instanceKey = createInstance("{'key':'k'}");
    assertNoJob("work");

    prepareMessage("go", "k", "{'value':3}").messageId("b").timeToLive(Duration.ZERO).execute();

    assertThat(activateJob("work"))
        .returns(instanceKey, ActivatedJob::getProcessInstanceKey)
        .returns(3, job -> job.getVariable("value"));
  }

  @Test
  void rejectsOnlyTheSameNameKeyAndId() {
    prepareMessage("go", "k", "{}").messageId("id").execute();

    assertRejected(ALREADY_EXISTS, prepareMessage("go", "k", "{}").messageId("id")::execute);
    prepareMessage("go", "other", "{}").messageId("id").execute();
    prepareMessage("other", "k", "{}").messageId("id").execute();
  }

  @Test
  void takesBufferedMessagesInPublicationOrder() {
    deployReceiver(processId, "work");
    IntStream.range(0, 5).forEach(index -> publishMessage("go", "k", "{'value':" + index + "}"));

    for (int index = 0; index < 5; index++) {
      createInstance("{'key':'k'}");
      assertThat(activateJob("work").getVariable("value")).isEqualTo(index);
    }
  }

  @ParameterizedTest
  @CsvSource({"a, b", "b, a"})
  void takesTheOldestMessageAtAnEventBasedGateway(String older, String newer) {
    deployModel(
        startModel()
            .eventBasedGateway()
            .intermediateCatchEvent()
            .message(setMessage("a", "key"))
            .moveToLastGateway()
            .intermediateCatchEvent()
            .message(setMessage("b", "key"))
            .done());
    publishMessage(older, "k", "{'value':'older'}");
    publishMessage(newer, "k", "{'value':'newer'}");

    assertJson(runInstance("{'key':'k'}"), "{'key':'k','value':'older'}");
    assertJson(runInstance("{'key':'k'}"), "{'key':'k','value':'newer'}");
  }

  /** The first key of a model places the instance, so {@code remote} is in another slot. */
  @ParameterizedTest
  @ValueSource(strings = {"local", "remote"})
  void deliversEveryConcurrentUnbufferedMessage(String keyName) {
    deployModel(
        startModel()
            .intermediateCatchEvent()
            .message(setMessage("begin", "local"))
            .serviceTask("work", setJobType("work"))
            .boundaryEvent()
            .cancelActivity(false)
            .message(setMessage("update", keyName))
            .serviceTask("handle", setJobType("handle"))
            .done());
    createInstance("{'local':'local','remote':'remote'}");
    publishMessage("begin", "local", "{}");
    publishMessage("update", keyName, "{}");
    activateJob("handle");

    IntStream.range(0, 30)
        .mapToObj(index -> prepareMessage("update", keyName, "{}").timeToLive(Duration.ZERO).send())
        .toList()
        .forEach(CamundaFuture::join);

    activateJobs("handle", 30);
    assertNoJob("handle");
  }

  @Test
  void startsOneInstancePerKeyOfTheLatestVersion() {
    publishMessage("start", "early", "{}");
    deployStarter("first");
    publishMessage("start", "k", "{'value':1}");
    publishMessage("start", "k", "{'value':2}");
    ActivatedJob job = activateJob("first");
    assertNoJob("first");
    deployStarter("second");
    assertNoJob("second");

    completeJob(job, "{}");

    assertJson(job.getVariables(), "{'value':1}");
    assertJson(activateJob("second").getVariables(), "{'value':2}");
    assertRejected(FAILED_PRECONDITION, () -> createInstance("{}"));
  }

  @Test
  void spreadsInstancesThatAnEmptyKeyStarts() {
    deployStarter("work");

    IntStream.range(0, 20).forEach(index -> publishMessage("start", "", "{}"));

    assertThat(activateJobs("work", 20).stream().map(job -> Keys.getSlot(job.getKey())).distinct())
        .hasSizeGreaterThan(10);
  }

  @Test
  void reportsTheOutcomeOfACorrelation() {
    deployReceiver(processId, "work");
    var correlation =
        client.newCorrelateMessageCommand().messageName(qualifyName("go")).correlationKey("k");
    assertRejected(NOT_FOUND, correlation::execute);
    long instanceKey = createInstance("{'key':'k'}");
    assertNoJob("work");

    assertThat(correlation.execute().getProcessInstanceKey()).isEqualTo(instanceKey);
    assertRejected(NOT_FOUND, correlation::execute);
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      value = {
        "42, 42",
        "-7.0, -7",
        "1e3, 1000",
        "1.5, 1.5",
        "9007199254740993, 9007199254740993",
        "'Zürich 東京 🚚', Zürich 東京 🚚",
        "'Z\\u00fcrich', Zürich"
      })
  void correlatesNumericAndNonAsciiKeys(String jsonValue, String correlationKey) {
    deployReceiver(processId, "work");
    long instanceKey = createInstance("{'key':" + jsonValue + "}");

    prepareMessage("go", correlationKey, "{}").timeToLive(Duration.ZERO).execute();

    assertThat(activateJob("work").getProcessInstanceKey()).isEqualTo(instanceKey);
  }

  private void deployReceiver(String id, String jobType) {
    deployModel(
        Bpmn.createExecutableProcess(id)
            .startEvent()
            .intermediateCatchEvent("wait")
            .message(setMessage("go", "key"))
            .serviceTask("work", setJobType(jobType))
            .done());
  }

  private void deployStarter(String jobType) {
    deployModel(
        startModel().message(qualifyName("start")).serviceTask("work", setJobType(jobType)).done());
  }
}
