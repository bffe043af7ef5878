package io.tierflow.integration.operator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.camunda.client.api.response.ActivatedJob;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.tierflow.cli.Main;
import io.tierflow.integration.support.ClusterTest;
import io.tierflow.integration.support.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands of docs/cli.md. */
class ClientCommandsTest extends ClusterTest {
  @TempDir Path directory;

  @Test
  void runsFindsAndCancelsInstances() throws IOException {
    Path model = directory.resolve("model.bpmn");
    Bpmn.writeModelToFile(
        model.toFile(),
        startModel().intermediateCatchEvent("wait").message(setMessage("go", "key")).done());
    String variables =
        "{'key':'%s','n':123456789012345678901234567890,'d':19.90}".formatted(qualifyName("東京"));
    Path variablesFile =
        Files.writeString(directory.resolve("v.json"), "\uFEFF" + toJson(variables));

    assertThat(runText("deploy", model.toString())).contains(processId + ", version 1");
    String key =
        runJson("instance", "create", processId, "--variables-file=" + variablesFile)
            .path("processInstanceKey")
            .asText();

    assertThat(runText("instance", "find", qualifyName("東京")).strip()).isEqualTo(key);
    assertThat(runText("instance", "get", key)).contains("Active: wait", "19.90");
    assertJson(runJson("instance", "get", key).path("variables"), variables);
    runJson("instance", "cancel", key);
    assertThat(runText("instance", "get", key)).contains(key, ", ended ");
    assertThat(runJson("instance", "find", qualifyName("東京")).path("items")).isEmpty();
    String[] publication = {
      "message",
      "publish",
      qualifyName("go"),
      "--correlation-key=7",
      "--message-id=a",
      "--variables={\"b\":2}"
    };
    runJson(publication);
    assertThat(runFailing(publication)).contains("ALREADY_EXISTS");
    assertJson(
        runJson("instance", "create", processId, "--wait=60s", "--variables={\"key\":7}")
            .path("variables"),
        "{'key':7,'b':2}");
  }

  @Test
  void pagesThroughAndResolvesIncidents() {
    deployOneTask();
    IntStream.range(0, 7).forEach(index -> createInstance("{}"));
    List<ActivatedJob> jobs = activateJobs("work", 7);
    jobs.forEach(job ->
        client.newFailCommand(job).retries(0).errorMessage("\033[2Jbad\nat trace").execute());
    List<String> keys = new ArrayList<>();

    for (String cursor = "0"; cursor != null; ) {
      JsonNode page = runJson("incident", "list", "--limit=3", "--after=" + cursor);
      page.path("items")
          .valueStream()
          .filter(incident -> incident.path("processDefinitionId").asText().equals(processId))
          .forEach(incident -> keys.add(incident.path("incidentKey").asText()));
      cursor = page.at("/page/endCursor").textValue();
    }

    assertThat(keys).hasSize(7).doesNotHaveDuplicates();
    assertThat(runText("incident", "list", "--instance=" + jobs.getFirst().getProcessInstanceKey()))
        .hasLineCount(1)
        .contains("JOB_NO_RETRIES", "bad")
        .doesNotContain("\033", "trace");
    runJson("incident", "resolve", keys.getFirst(), "--retries=4", "--variables={\"fixed\":true}");
    assertThat(activateJob("work"))
        .returns(4, ActivatedJob::getRetries)
        .returns(true, job -> job.getVariable("fixed"));
    assertThat(runFailing("incident", "resolve", keys.getFirst())).contains("No open incident");
    assertNoJob("work");
  }

  @Test
  void namesTheCauseOfAFailure() throws IOException {
    Path broken = Files.writeString(directory.resolve("broken.bpmn"), "\n<definitions");

    assertThat(runFailing("deploy", broken.toString())).contains("broken.bpmn", "line 2");
    assertThat(runFailing("deploy", directory.resolve("absent").toString()))
        .contains("is not a file");
    assertThat(runFailing("instance", "create", processId)).contains("NOT_FOUND", processId);
    assertThat(runFailing("message", "publish", "m", "--variables=[1]")).contains("JSON object");
    assertThat(runFailing("instance", "find", "Z\uFFFDrich")).contains("UTF-8");
  }

  @Test
  void refusesVariablesThatAreEmptyOrNotUtf8() throws IOException {
    deployOneTask();
    Path file = Files.writeString(directory.resolve("variables.json"), "\n");
    String[] creation = {"instance", "create", processId, "--variables-file=" + file};

    assertThat(runFailing(creation)).contains(file + " is empty");
    assertThat(runFailing("instance", "create", processId, "--variables", ""))
        .contains("--variables is empty");
    for (Charset charset : List.of(UTF_16, UTF_16LE, ISO_8859_1)) {
      Files.writeString(file, charset.equals(ISO_8859_1) ? "{\"a\":\"ü\"}" : "{\"a\":1}", charset);
      assertThat(runFailing(creation)).contains(file + " is not UTF-8");
    }
    assertNoJob("work");
  }

  @Test
  void wrongUsageChangesNothing() {
    deployOneTask();
    long instanceKey = createInstance("{}");
    client.newFailCommand(activateJob("work")).retries(0).execute();
    String incidentKey = getInstance(instanceKey).at("/incidents/0/incidentKey").asText();

    assertThat(
            runCommand("incident", "resolve", incidentKey, "--retries=0", "--variables={\"z\":1}")
                .exitCode())
        .isEqualTo(2);
    assertThat(
            runCommand(
                    "incident", "resolve", incidentKey, "--variables={}", "--variables-file=absent")
                .exitCode())
        .isEqualTo(2);
    assertThat(runCommand("resize", "--pause", "--dry-run").exitCode()).isEqualTo(2);
    assertThat(runFailing("incident", "list", "--instance", "")).contains("processInstanceKey");
    assertThat(getInstance(instanceKey).path("variables")).isEmpty();
    runJson("instance", "cancel", Long.toString(instanceKey));
  }

  @Test
  void notesOmittedMatchesAndPrintsTheFieldsOfRest() throws IOException {
    Path model = directory.resolve("model.bpmn");
    Bpmn.writeModelToFile(
        model.toFile(),
        startModel().intermediateCatchEvent("wait").message(setMessage("go", "key")).done());
    assertThat(
            runJson("deploy", model.toString())
                .at("/deployments/0/processDefinition/processDefinitionId")
                .asText())
        .isEqualTo(processId);
    IntStream.range(0, 3).forEach(_ -> createInstance("{'key':'%s'}".formatted(processId)));

    assertThat(runCommand("instance", "find", processId, "--limit=2").errorOutput())
        .contains("More instances match");
    assertThat(runCommand("instance", "find", processId, "--limit=3").errorOutput()).isEmpty();
  }

  @Test
  void failsIfTheOutputCannotBeWritten() throws Exception {
    Process process = prepareVersionCommand().redirectOutput(new File("/dev/full")).start();

    assertThat(process.errorReader().lines()).anyMatch(line -> line.contains("standard output"));
    assertThat(process.waitFor()).isEqualTo(1);
  }

  @Test
  void succeedsIfTheReaderOfItsOutputEndsEarly() throws Exception {
    Process process = prepareVersionCommand().start();
    process.getInputStream().close();

    assertThat(process.waitFor()).isZero();
  }

  private static ProcessBuilder prepareVersionCommand() {
    return new ProcessBuilder(
        Path.of(System.getProperty("java.home"), "bin/java").toString(),
        "-cp",
        System.getProperty("java.class.path"),
        Main.class.getName(),
        "--version");
  }

  @Test
  void skipsANodeThatIsDown() {
    String unusedAddress = "127.0.0.1:" + (cluster.basePort + 9);

    var failed = TestCluster.runCommand("incident", "list", "--address=" + unusedAddress);

    assertThat(failed.errorOutput()).contains(unusedAddress, "--address");
    assertThat(
            runJson("message", "publish", qualifyName("m"), "--address=" + unusedAddress)
                .has("messageKey"))
        .isTrue();
  }

  private static TestCluster.CommandResult runCommand(String... arguments) {
    return TestCluster.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--address=" + cluster.getAddressList()))
            .toArray(String[]::new));
  }

  static String runText(String... arguments) {
    var result = runCommand(arguments);
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    return result.output();
  }

  static JsonNode runJson(String... arguments) {
    return parseJson(
        runText(Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray(String[]::new)));
  }

  static String runFailing(String... arguments) {
    var result = runCommand(arguments);
    assertThat(result.exitCode()).as(result.output()).isEqualTo(1);
    assertThat(result.output()).isEmpty();
    return result.errorOutput();
  }
}
