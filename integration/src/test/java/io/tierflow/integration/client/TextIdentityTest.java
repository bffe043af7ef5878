package io.tierflow.integration.client;

import static io.camunda.client.api.search.enums.IncidentErrorType.EXTRACT_VALUE_ERROR;
import static io.grpc.Status.Code.ALREADY_EXISTS;
import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.tierflow.integration.support.HostileText.generateVariants;
import static io.tierflow.integration.support.HostileText.isEncodable;
import static io.tierflow.integration.support.HostileText.quoteJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.UnknownFieldSet;
import io.camunda.client.api.response.ActivatedJob;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.MethodDescriptor;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.tierflow.integration.support.ChildProcess;
import io.tierflow.integration.support.ClusterTest;
import io.tierflow.integration.support.HostileText;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sends nearly equal strings through each name, key and id. A string that UTF-8 can encode must
 * reach exactly its own target, whichever API names it. Any other gets a refusal or an incident.
 */
class TextIdentityTest extends ClusterTest {
  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 3));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void separatesCorrelationKeys(int seed) {
    deployModel(
        startModel()
            .intermediateCatchEvent()
            .message(setMessage("go", "text"))
            .serviceTask("work", setJobType("work"))
            .done());
    checkRouting(
        seed,
        (text, variables) -> {
          assertThat(
                  sendRest(
                          "POST",
                          "/process-instances/search",
                          "{'filter':{'correlationKey':%s}}".formatted(quoteJson(text)))
                      .body())
              .containsOnlyOnce("processInstanceKey");
          publishMessage("go", text, variables);
        });
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void separatesMessageNames(int seed) {
    deployModel(
        startModel()
            .intermediateCatchEvent()
            .message(
                message -> message.nameExpression("text").zeebeCorrelationKeyExpression("\"k\""))
            .serviceTask("work", setJobType("work"))
            .done());
    checkRouting(
        seed,
        (text, variables) ->
            assertStatus(
                200,
                "/messages/publication",
                "{'name':%s,'correlationKey':'k','timeToLive':60000,'variables':%s}"
                    .formatted(quoteJson(text), variables)));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void separatesSignalNames(int seed) {
    deployModel(
        startModel()
            .intermediateCatchEvent()
            .signal(signal -> signal.nameExpression("text"))
            .serviceTask("work", setJobType("work"))
            .done());
    checkRouting(
        seed,
        (text, variables) ->
            client
                .newBroadcastSignalCommand()
                .signalName(text)
                .variables(toJson(variables))
                .execute());
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void separatesJobTypes(int seed) {
    // The main correlation key puts all instances, and so all backlog entries, in one slot.
    deployModel(
        startModel()
            .serviceTask("typed", task -> task.zeebeJobTypeExpression("text"))
            .serviceTask("work", setJobType("work"))
            .intermediateCatchEvent()
            .message(setMessage("never", "placement"))
            .done());
    checkRouting(
        seed,
        (text, variables) -> {
          var jobs =
              client
                  .newActivateJobsCommand()
                  .jobType(text)
                  .maxJobsToActivate(1)
                  .execute()
                  .getJobs();
          completeJob(jobs.getFirst(), variables);
        });
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void separatesMessageIds(int seed) {
    for (String text : generateVariants(processId, seed)) {
      String body =
          "{'name':'%s','correlationKey':'k','timeToLive':60000,'messageId':%s}"
              .formatted(qualifyName("m"), quoteJson(text));
      assertStatus(isEncodable(text) ? 200 : 400, "/messages/publication", body);
      if (isEncodable(text)) {
        assertRejected(ALREADY_EXISTS, prepareMessage("m", "k", "{}").messageId(text)::execute);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void separatesVariableNames(int seed) {
    deployOneTask();
    long instanceKey = createInstance("{}");
    Map<String, String> expected = new HashMap<>();
    for (String name : generateVariants(processId, seed)) {
      // A value of over 1 KiB has a record of its own, whose key contains the name.
      String value = "v".repeat(expected.size() % 3 == 0 ? 1 : 2_000) + expected.size();
      String body = "{'variables':{%s:'%s'}}".formatted(quoteJson(name), value);
      assertThat(
              sendRest("PUT", "/element-instances/" + instanceKey + "/variables", body)
                  .statusCode())
          .as(quoteJson(name))
          .isEqualTo(isEncodable(name) ? 204 : 400);
      if (isEncodable(name)) {
        expected.put(name, value);
      }
    }

    assertThat(activateJob("work").getVariablesAsMap()).isEqualTo(expected);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void keepsEveryTextInValues(int seed) {
    List<String> texts = generateVariants(processId, seed);
    deployModel(
        startModel()
            .scriptTask(
                "script",
                task ->
                    task.zeebeExpression("for text in texts return text + \"\"")
                        .zeebeResultVariable("copies"))
            .serviceTask("work", setJobType("work"))
            .done());
    String list =
        texts.stream().map(HostileText::quoteJson).collect(Collectors.joining(",", "[", "]"));

    JsonNode variables = getInstance(createVerbatim("{'texts':" + list + "}")).path("variables");

    assertThat(variables.path("copies").valueStream().map(JsonNode::asText)).isEqualTo(texts);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void separatesProcessIdsAndErrorCodesOfModels(int seed) {
    List<String> ids =
        generateVariants(processId, seed).stream()
            .filter(id -> id.matches("[\\p{L}\\p{M}0-9]+"))
            .toList();
    var deployment =
        client.newDeployResourceCommand().addProcessModel(startModel().done(), "empty.bpmn");
    for (String id : ids) {
      deployment.addProcessModel(
          Bpmn.createExecutableProcess(id)
              .startEvent()
              .serviceTask("work", setJobType("work"))
              .boundaryEvent()
              .error(id)
              .userTask("caught")
              .done(),
          id + ".bpmn");
    }
    assertThat(deployment.execute().getProcesses()).allMatch(process -> process.getVersion() == 1);

    for (String id : ids) {
      boolean isOwnCode = id.equals(ids.getFirst());
      long instanceKey =
          client
              .newCreateInstanceCommand()
              .bpmnProcessId(id)
              .latestVersion()
              .execute()
              .getProcessInstanceKey();
      ActivatedJob job = activateJob("work");
      assertThat(job.getBpmnProcessId()).isEqualTo(id);
      client.newThrowErrorCommand(job).errorCode(ids.getFirst()).execute();
      assertThat(getActiveElementIds(instanceKey)).containsExactly(isOwnCode ? "caught" : "work");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/messages/publication {'name':%s}",
        "/messages/correlation {'name':'m','correlationKey':%s}",
        "/signals/broadcast {'signalName':%s}",
        "/process-instances {'processDefinitionId':%s}",
        "/process-instances {'processDefinitionId':'p','businessId':%s}",
        "/process-instances {'processDefinitionId':'p','tags':[%s]}",
        "/process-instances {'processDefinitionId':'p','fetchVariables':[%s]}",
        "/process-instances/search {'filter':{'correlationKey':%s}}",
        "/jobs/activation {'type':%s,'timeout':1,'maxJobsToActivate':1}",
        "/jobs/activation {'type':'t','fetchVariable':[%s],'timeout':1,'maxJobsToActivate':1}",
        "/jobs/1/error {'errorCode':%s}"
      })
  void refusesAnUnpairedSurrogateInARestField(String request) {
    String[] parts = request.split(" ");
    assertThat(assertStatus(400, parts[0], parts[1].formatted(quoteJson("a\uD83D"))))
        .contains("surrogate");
  }

  @Test
  void showsAComputedPropertyNameWithAnUnpairedSurrogate() {
    deployModel(
        startModel()
            .scriptTask(
                "script",
                task ->
                    task.zeebeExpression("context put({}, substring(text, 1, 1), 1)")
                        .zeebeResultVariable("object"))
            .serviceTask("work", setJobType("work"))
            .done());
    long instanceKey = createInstance("{'text':'\uD83D\uDE00'}");

    String job =
        assertStatus(
            200,
            "/jobs/activation",
            "{'type':'%s','timeout':60000,'maxJobsToActivate':1}".formatted(qualifyName("work")));

    assertThat(List.of(job, sendRest("GET", "/process-instances/" + instanceKey, "").body()))
        .allSatisfy(body -> assertThat(body).containsIgnoringCase("{\"\\uD83D\":1}"));
  }

  @Test
  void refusesAStartEventWhoseNameSplitsASurrogatePair() {
    var model =
        startModel()
            .message(message -> message.nameExpression("substring(\"\uD83D\uDE00\", 1, 1)"))
            .done();

    assertThat(assertRejected(INVALID_ARGUMENT, () -> deployModel(model))).contains("surrogate");
  }

  @Test
  void keepsACompletionWhoseNextKeySplitsASurrogatePair() {
    deployModel(
        startModel()
            .serviceTask("work", setJobType("work"))
            .intermediateCatchEvent("wait")
            .message(setMessage("go", "substring(name, 1, 2)"))
            .done());
    long instanceKey = createInstance("{'name':'a\uD83D\uDE00'}");

    completeJob(activateJob("work"), "{}");

    long incidentKey = awaitIncident(instanceKey, EXTRACT_VALUE_ERROR).getIncidentKey();
    assertThat(getActiveElementIds(instanceKey)).containsExactly("wait");
    client.newSetVariablesCommand(instanceKey).variables(Map.of("name", "a?")).execute();
    client.newResolveIncidentCommand(incidentKey).execute();
    publishMessage("go", "a?", "{}");
    awaitEnd(instanceKey);
  }

  @Test
  void refusesInvalidUtf8InGrpcMessagesAndHeaders() {
    ManagedChannel channel =
        ManagedChannelBuilder.forTarget(getGrpcAddress(0)).usePlaintext().build();
    // Field 1 holds the three bytes that would encode U+D83D.
    ByteString surrogate = ByteString.fromHex("eda0bd");
    Empty publication = wrapInFirstField(surrogate);
    try {
      assertInvalid(
          () -> callMethod(channel, "gateway_protocol.Gateway/PublishMessage", publication));
      assertInvalid(() -> callMethod(channel, "tierflow.v1.Query/SearchInstances", publication));
      assertInvalid(() ->
          callMethod(
              channel,
              "tierflow.v1.Feed/PublishMessages",
              wrapInFirstField(publication.toByteString())));
    } finally {
      channel.shutdownNow();
    }
    assertThatThrownBy(() -> new io.tierflow.gateway.api.CallOptions(1, "key\uFFFD", () -> false))
        .hasMessageContaining("ASCII");
  }

  @Test
  void refusesCommandLineArgumentsThatAreNotUtf8(@TempDir Path directory) throws IOException {
    deployModel(startModel().intermediateCatchEvent().message(setMessage("go", "text")).done());
    long instanceKey = createInstance("{'text':'\u00E9'}");

    try (ChildProcess latin1 = publishFromShell(directory, "\\351");
        ChildProcess utf8 = publishFromShell(directory, "\\303\\251")) {
      assertThat(latin1.process().onExit().join().exitValue()).isNotZero();
      assertThat(latin1.readOutput()).contains("not valid UTF-8");
      utf8.awaitSuccess();
    }
    awaitEnd(instanceKey);
  }

  /**
   * Starts an instance per variant, with the variable {@code text}, and lets {@code sender} address
   * each by that text. The instance's job of type "work" must show the variables sent to its text.
   */
  private void checkRouting(int seed, BiConsumer<String, String> sender) {
    SequencedMap<Long, String> textByInstanceKey = new LinkedHashMap<>();
    for (String text : generateVariants(processId, seed)) {
      long instanceKey = createVerbatim("{'placement':'k','text':" + quoteJson(text) + "}");
      if (isEncodable(text)) {
        textByInstanceKey.put(instanceKey, text);
      } else {
        assertThat(getInstance(instanceKey).at("/incidents/0/errorMessage").asText())
            .as("the incident for " + quoteJson(text))
            .contains("surrogate");
      }
    }
    textByInstanceKey
        .reversed()
        .forEach((key, text) -> sender.accept(text, "{'target':'" + key + "'}"));
    for (ActivatedJob job : activateJobs("work", textByInstanceKey.size())) {
      assertThat(job.getVariable("target")).isEqualTo(Long.toString(job.getProcessInstanceKey()));
    }
  }

  /** The Java client would replace the unpaired surrogates in {@code variables}. */
  private long createVerbatim(String variables) {
    String body = "{'processDefinitionId':'%s','variables':%s}".formatted(processId, variables);
    return parseJson(assertStatus(200, "/process-instances", body))
        .path("processInstanceKey")
        .asLong();
  }

  private String assertStatus(int expectedStatus, String path, String body) {
    HttpResponse<String> response = sendRest("POST", path, body);
    assertThat(response.statusCode())
        .as(body + " gave " + response.body())
        .isEqualTo(expectedStatus);
    return response.body();
  }

  /** {@code octalKey} has printf's escapes, so that the shell and not this JVM encodes it. */
  private ChildProcess publishFromShell(Path directory, String octalKey) throws IOException {
    return ChildProcess.start(
        directory,
        Map.of("LC_ALL", "C.UTF-8"),
        List.of(
            "bash",
            "-c",
            "\"$0\" -cp \"$4\" io.tierflow.cli.Main message publish \"$1\" --address \"$2\" --correlation-key \"$(printf \"$3\")\"",
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            qualifyName("go"),
            getGrpcAddress(0),
            octalKey,
            System.getProperty("java.class.path")));
  }

  private static Empty wrapInFirstField(ByteString bytes) {
    UnknownFieldSet.Field field =
        UnknownFieldSet.Field.newBuilder().addLengthDelimited(bytes).build();
    return Empty.newBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(1, field).build())
        .build();
  }

  private static void callMethod(ManagedChannel channel, String fullName, Empty request) {
    var marshaller = ProtoUtils.marshaller(Empty.getDefaultInstance());
    MethodDescriptor<Empty, Empty> method =
        MethodDescriptor.newBuilder(marshaller, marshaller)
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName(fullName)
            .build();
    ClientCalls.blockingUnaryCall(channel, method, CallOptions.DEFAULT, request);
  }

  private static void assertInvalid(ThrowingCallable call) {
    assertThatThrownBy(call)
        .hasMessageStartingWith("INVALID_ARGUMENT")
        .hasMessageContaining("UTF-8");
  }
}
