package io.tierflow.integration.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.CamundaClient;
import io.camunda.client.api.response.ActivatedJob;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.tierflow.integration.support.Browsers;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.loadtest.chaos.ClusterStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;

/** The console in headless Chromium. Screenshots go to target/screenshots. */
@Tag("process")
class ConsoleTest {
  private static final String MARKUP = "<img id=injected src=x onerror=document.title='injected'>";

  /** A double cannot hold this number. */
  private static final long LARGE_NUMBER = 9_007_199_254_740_993L;

  @TempDir Path directory;
  private ChromeDriver browser;

  @BeforeEach
  void startBrowser() {
    browser = Browsers.startBrowser();
  }

  @AfterEach
  void stopBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @Test
  void showsInstancesAFailoverAndAResize() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 4)) {
      ClusterStatus.Partition partition = cluster.faults.readStatus().partitions().getFirst();
      int consoleNodeId = (partition.recordedLeader() + 1) % 3;
      browser.get("http://127.0.0.1:" + (cluster.getGrpcPort(consoleNodeId) + 1));
      waitForText("#health", "Healthy");
      waitForText("#latency-legend", "p99");

      checkMarkupStaysText(cluster, consoleNodeId);
      checkFailover(cluster, partition.recordedLeader(), partition.recordedTerm());
      checkResize(cluster);

      assertThat(browser.manage().logs().get("browser").getAll()).isEmpty();
      cluster.faults.killNodes(List.of(consoleNodeId));
      waitForText("#health", "Disconnected");
    }
  }

  @Test
  void asksForATokenOnASecuredNode() throws Exception {
    Path keys = directory.resolve("keys");
    TestCluster.runCommand("certificates", "--dir=" + keys, "--hosts=127.0.0.1");
    Map<String, String> settings =
        Map.of("partitions", "1", "security-dir", keys.resolve("nodes/127.0.0.1").toString());
    try (TestCluster cluster = new TestCluster(directory.resolve("cluster"), 1, settings)) {
      browser.get("https://127.0.0.1:" + (cluster.basePort + 1));
      waitForText("#health", "Signed out");
      submitText("#token", Files.readString(keys.resolve("client.token")).strip());
      waitForText("#sign-in-reason", "requires the role monitor");
      saveScreenshot("sign-in");

      submitText("#token", Files.readString(keys.resolve("operator.token")).strip());

      waitForText("#health", "Healthy");
      waitForText("#incidents", "No open incidents");
    }
  }

  @Test
  void showsAnOutageAndNoEarlierAnswer() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1)) {
      int leaderId = cluster.faults.readStatus().controlLeader();
      int consoleNodeId = (leaderId + 2) % 3;
      openConsole(cluster, consoleNodeId);
      lookUp("correlationKey", "first ");
      waitForText("#instances", "No active instance has the correlation key \"first \"");
      cluster.faults.resizePartitions(32);
      assertThat(
              TestCluster.runCommand("resize", "--pause", "--address=" + cluster.getAddressList())
                  .exitCode())
          .isZero();
      waitForText("#operations", "paused");

      cluster.faults.killNodes(List.of(leaderId, (leaderId + 1) % 3));
      lookUp("correlationKey", "second");

      assertThat(getText("#instances")).doesNotContain("No active instance");
      waitForText("#health", "Outage");
      waitForText("#problems", "has no quorum");
      waitForText("#operations", "resize from 1 to 32 partitions: waiting for the control group");
      TestCluster.waitUntil("no node leads control", () -> !getText("#nodes").contains("control"));
      try (CamundaClient client = cluster.openClient(consoleNodeId)) {
        TestCluster.waitUntil(
            "refusals are plotted",
            () -> {
              var _ =
                  client.newPublishMessageCommand().messageName("m").correlationKey("key").send();
              return getText("#throughput-legend").matches("(?s).*refused [1-9].*");
            });
      }
      saveScreenshot("outage");
    }
  }

  @Test
  void marksTheIntervalInWhichItsNodeWasPaused() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, 1)) {
      openConsole(cluster, 0);
      waitForText("#throughput-legend", "requests 0/s");
      // The page's own clock measures the delay, so that a slow test driver does not count.
      browser.executeScript(
          """
          const originalFetch = fetch;
          window.fetch = async (...parameters) => {
            const response = await originalFetch(...parameters);
            clearTimeout(window.checkTimer);
            window.checkTimer = setTimeout(() => { window.healthAfterSilence = document.getElementById('health').textContent; }, 5000);
            return response;
          };
          """);
      TestCluster.waitUntil(
          "a status has arrived", () -> browser.executeScript("return window.checkTimer") != null);

      cluster.faults.pauseNode(0);

      TestCluster.waitUntil(
          "5 s have passed",
          () -> browser.executeScript("return window.healthAfterSilence") != null);
      assertThat(browser.executeScript("return window.healthAfterSilence")).isEqualTo("Stale");
      editResponses("status", "json.control.term += 100; json.nodes[0].health = 'RECOVERING'");
      waitForText("#health", "Disconnected");
      cluster.faults.resumeNode(0);
      TestCluster.waitUntil(
          "the plot has a gap",
          () ->
              String.valueOf(
                      browser.executeScript(
                          "return document.querySelector('#throughput-plot path').getAttribute('d')"))
                  .matches("M.*M.*"));
      assertThat(getText("#changes"))
          .containsPattern("[\\d:]{8} to [\\d:]{8}\\s*The control group is led by");
      waitForText("#nodes .warn", "UP, RECOVERING");
      waitForText("#health", "Degraded");
      checkAxisLabelsFit();
    }
  }

  @Test
  void statesWhatALookupOmits() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, 2);
        CamundaClient client = cluster.openClient(0)) {
      client
          .newDeployResourceCommand()
          .addProcessModel(
              Bpmn.createExecutableProcess("task")
                  .startEvent()
                  .serviceTask("work", task -> task.zeebeJobType("work"))
                  .done(),
              "task.bpmn")
          .addProcessModel(
              Bpmn.createExecutableProcess("caller")
                  .startEvent()
                  .callActivity("call", call -> call.zeebeProcessId("task"))
                  .done(),
              "caller.bpmn")
          .addProcessModel(
              Bpmn.createExecutableProcess("loop")
                  .startEvent()
                  .serviceTask(
                      "item",
                      task ->
                          task.zeebeJobType("item")
                              .multiInstance()
                              .zeebeInputCollectionExpression("for i in 1..250 return i"))
                  .done(),
              "loop.bpmn")
          .addProcessModel(
              Bpmn.createExecutableProcess("wait")
                  .startEvent()
                  .intermediateCatchEvent("waiting")
                  .message(message -> message.name("m").zeebeCorrelationKeyExpression("key"))
                  .done(),
              "wait.bpmn")
          .execute();
      openConsole(cluster, 0);

      checkHiddenIncidents(client);
      checkLargeVariables(client);
      checkMatches(client);
    }
  }

  private void checkHiddenIncidents(CamundaClient client) throws Exception {
    long callerKey = createInstance(client, "caller", Map.of());
    client.newFailCommand(activateJobs(client, "work", 1).getFirst()).retries(0).execute();
    lookUp("instanceKey", Long.toString(callerKey));
    waitForText("#instances", "Called instances may have incidents");
    assertThat(browser.findElements(By.cssSelector("#instances .good"))).isEmpty();
    browser.findElement(By.cssSelector("#instances button")).click();
    waitForText("#instances", "JOB_NO_RETRIES");
    assertThat(getText("#instances")).containsPattern("As of [\\d:]{8}");

    long loopKey = createInstance(client, "loop", Map.of());
    List<ActivatedJob> jobs = activateJobs(client, "item", 250);
    jobs.subList(226, 250).forEach(job -> client.newFailCommand(job).retries(0).execute());
    lookUp("instanceKey", Long.toString(loopKey));
    waitForText("#instances", "Only the first 200 active elements");
    assertThat(getText("#instances h3")).contains("INCIDENT");

    refreshIncidents();
    assertThat(browser.findElements(By.cssSelector("#incidents button"))).hasSize(25);
    assertThat(browser.findElement(By.id("more-incidents")).isDisplayed()).isFalse();
    client.newFailCommand(jobs.getFirst()).retries(0).execute();
    refreshIncidents();
    browser.findElement(By.id("more-incidents")).click();
    waitForText("#incidents", "As of");
    assertThat(browser.findElements(By.cssSelector("#incidents button"))).hasSize(1);
  }

  private void checkLargeVariables(CamundaClient client) throws Exception {
    long instanceKey = createInstance(client, "task", Map.of("n".repeat(120), "visible"));
    lookUp("instanceKey", Long.toString(instanceKey));
    waitForText("#instances", "visible");
    assertThat(
            browser.executeScript(
                "const view = document.getElementById('instances'); return view.scrollWidth <= view.clientWidth"))
        .isEqualTo(true);
    assertThat(getText("#instances")).doesNotContain("omitted", "rounds");

    for (String name : List.of("first", "second")) {
      client.newSetVariablesCommand(instanceKey).variable(name, "text ".repeat(500_000)).execute();
    }
    lookUp("instanceKey", Long.toString(instanceKey));
    waitForText("#instances .warn", "Variables beyond 4 MiB in total are omitted");
  }

  private void checkMatches(CamundaClient client) throws Exception {
    long lastKey = 0;
    for (int index = 0; index < 10; index++) {
      lastKey = createInstance(client, "wait", Map.of("key", "shared"));
    }
    // The instance ends between the search and the requests for its matches.
    editResponses(
        "v2/process-instances/search",
        "await fetch('v2/process-instances/%d/cancellation', {method: 'POST'})".formatted(lastKey));
    browser.executeScript("delete JSON.rawJSON");

    lookUp("correlationKey", "shared");

    waitForText("#instances", "Instance " + lastKey + " has just ended");
    assertThat(browser.findElements(By.cssSelector("#instances h3"))).hasSize(9);
    assertThat(getText("#instances"))
        .contains("This browser rounds")
        .doesNotContain("Only the first");
  }

  private void checkAxisLabelsFit() throws Exception {
    editResponses("status", "json.traffic[0].callCount = json.traffic[0].uptimeMillis");
    waitForText("#latency-plot", "10,000 ms");
    assertThat(
            browser.executeScript(
                "return [...document.querySelectorAll('.plot text')].every(label => label.getBBox().x >= 0)"))
        .isEqualTo(true);
  }

  private static long createInstance(
      CamundaClient client, String processId, Map<String, Object> variables) {
    return client
        .newCreateInstanceCommand()
        .bpmnProcessId(processId)
        .latestVersion()
        .variables(variables)
        .execute()
        .getProcessInstanceKey();
  }

  /** Returns the jobs in the order of their creation. */
  private static List<ActivatedJob> activateJobs(CamundaClient client, String type, int count)
      throws Exception {
    List<ActivatedJob> jobs = new ArrayList<>();
    TestCluster.waitUntil(
        "all jobs are activated",
        () -> {
          jobs.addAll(
              client
                  .newActivateJobsCommand()
                  .jobType(type)
                  .maxJobsToActivate(count)
                  .execute()
                  .getJobs());
          return jobs.size() == count;
        });
    jobs.sort(Comparator.comparingLong(ActivatedJob::getKey));
    return jobs;
  }

  private void openConsole(TestCluster cluster, int nodeId) throws Exception {
    browser.get("http://127.0.0.1:" + (cluster.getGrpcPort(nodeId) + 1));
    waitForText("#health", "Healthy");
  }

  private void lookUp(String kind, String key) {
    browser.executeScript(
        "document.getElementById('lookup-kind').value = arguments[0]; document.getElementById('lookup-text').value = ''",
        kind);
    submitText("#lookup-text", key);
  }

  private void refreshIncidents() throws Exception {
    browser.findElement(By.id("refresh-incidents")).click();
    waitForText("#incidents", "As of");
  }

  /** Runs {@code script} on the {@code json} of each later response for {@code path}. */
  private void editResponses(String path, String script) {
    browser.executeScript(
        """
        const editedPath = arguments[0];
        const originalFetch = fetch;
        window.fetch = async (path, options) => {
          const response = await originalFetch(path, options);
          if (path !== editedPath || !response.ok) return response;
          const json = await response.json();
          %s;
          return Response.json(json);
        };
        """
            .formatted(script),
        path);
  }

  private void checkMarkupStaysText(TestCluster cluster, int nodeId) throws Exception {
    try (var client = cluster.openClient(nodeId)) {
      client.newDeployResourceCommand().addResourceFromClasspath("parcel.bpmn").execute();
      for (String parcelId : List.of("failed", MARKUP)) {
        client
            .newCreateInstanceCommand()
            .bpmnProcessId("parcel")
            .latestVersion()
            .variables(Map.of("parcelId", parcelId, MARKUP, LARGE_NUMBER))
            .execute();
        var job =
            client
                .newActivateJobsCommand()
                .jobType("label")
                .maxJobsToActivate(1)
                .execute()
                .getJobs()
                .getFirst();
        if (parcelId.equals(MARKUP)) {
          client.newCompleteCommand(job).execute();
        } else {
          client.newFailCommand(job).retries(0).errorMessage(MARKUP).execute();
        }
      }
    }
    submitText("#lookup-text", MARKUP);
    waitForText("#instances", "await-scan");
    assertThat(getText("#instances")).contains('"' + MARKUP + '"', MARKUP + "\t" + LARGE_NUMBER);

    browser.findElement(By.id("refresh-incidents")).click();
    waitForText("#incidents", MARKUP);
    browser.findElement(By.cssSelector("#incidents button")).click();
    waitForText("#instances", "INCIDENT");
    assertThat(browser.findElements(By.id("injected"))).isEmpty();
    assertThat(browser.getTitle()).isEqualTo("Tierflow");
    saveScreenshot("instances");
  }

  private void checkFailover(TestCluster cluster, int leaderId, long term) throws Exception {
    cluster.faults.killNodes(List.of(leaderId));
    waitForText("#nodes", "DOWN");
    TestCluster.waitUntil(
        "partition 1 shows a new recorded leader with its engine",
        () -> {
          String recorded = getText("#partitions td:nth-child(4)");
          return !recorded.startsWith("node " + leaderId)
              && !recorded.endsWith("term " + term)
              && recorded.equals(getText("#partitions td:nth-child(5)"));
        });
    waitForText("#health", "Degraded");
    assertThat(getText("#changes")).contains("Partition 1 runs on");
    saveScreenshot("failover");

    cluster.faults.startNode(leaderId);
    waitForText("#health", "Healthy");
  }

  /** The pause makes the progress visible however fast the moves are. */
  private void checkResize(TestCluster cluster) throws Exception {
    String address = "--address=" + cluster.getAddressList();
    cluster.faults.resizePartitions(6);
    assertThat(TestCluster.runCommand("resize", "--pause", address).exitCode()).isZero();
    TestCluster.waitUntil(
        "the progress is shown",
        () -> !browser.findElements(By.cssSelector("#operations progress[max]")).isEmpty());
    waitForText("#operations", "paused");
    assertThat(getText("#operations")).contains("resize --resume").doesNotContain("s left");
    saveScreenshot("resize");

    assertThat(TestCluster.runCommand("resize", "--resume", "--wait", address).exitCode()).isZero();
    waitForText("#slot-map", ": partition 6");
    waitForText("#changes", "The cluster has 6 partitions");
    TestCluster.waitUntil("the operation has ended", () -> getText("#operations").isEmpty());
  }

  /** Reads in one step, because the page replaces elements at any time. */
  private String getText(String selector) {
    return (String)
        browser.executeScript(
            "const found = document.querySelector(arguments[0]); return found?.innerText ?? found?.textContent ?? ''",
            selector);
  }

  private void waitForText(String selector, String expected) throws Exception {
    TestCluster.waitUntil(
        selector + " contains " + expected, () -> getText(selector).contains(expected));
  }

  private void submitText(String selector, String text) {
    browser.findElement(By.cssSelector(selector)).sendKeys(text, Keys.ENTER);
  }

  private void saveScreenshot(String name) throws IOException {
    Files.write(
        Files.createDirectories(Path.of("target/screenshots")).resolve(name + ".png"),
        browser.getScreenshotAs(OutputType.BYTES));
  }
}
