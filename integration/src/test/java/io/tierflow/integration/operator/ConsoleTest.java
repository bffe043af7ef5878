package io.tierflow.integration.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.CamundaClient;
import io.camunda.zeebe.model.bpmn.Bpmn;
import io.camunda.zeebe.model.bpmn.BpmnModelInstance;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.loadtest.chaos.ClusterStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;

/** The console's view of the cluster, and what it shows during failures. */
@Tag("process")
class ConsoleTest {
  @TempDir Path directory;
  @AutoClose private ConsolePage page;
  private ChromeDriver browser;

  @BeforeEach
  void startBrowser() {
    page = new ConsolePage();
    browser = page.browser;
  }

  @Test
  void showsAFailoverAndAResize() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 4)) {
      ClusterStatus.Partition partition = cluster.faults.readStatus().partitions().getFirst();
      int consoleNodeId = (partition.recordedLeader() + 1) % 3;
      browser.get("http://127.0.0.1:" + (cluster.getGrpcPort(consoleNodeId) + 1));
      page.waitForText("#health", "Healthy");
      page.waitForText("#latency-legend", "p99");

      checkFailover(cluster, partition.recordedLeader(), partition.recordedTerm());
      checkResize(cluster);

      assertThat(browser.manage().logs().get("browser").getAll()).isEmpty();
      cluster.faults.killNodes(List.of(consoleNodeId));
      page.waitForText("#health", "Disconnected");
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
      page.waitForText("#health", "Signed out");
      page.submitText("#token", Files.readString(keys.resolve("client.token")).strip());
      page.waitForText("#sign-in-reason", "requires the role monitor");
      page.saveScreenshot("sign-in");

      String[] access = {
        "--address=" + cluster.getAddressList(),
        "--ca-file=" + keys.resolve("ca.crt"),
        "--token-file=" + keys.resolve("operator.token")
      };
      Path model =
          Files.writeString(
              directory.resolve("task.bpmn"), Bpmn.convertToString(createTaskModel()));
      runCommand(access, "deploy", model.toString());
      runCommand(access, "instance", "create", "task");
      page.openLink("instances?process=task");

      for (String role : List.of("monitor", "reader", "operator")) {
        page.waitForText("#health", "Signed out");
        page.submitText("#token", Files.readString(keys.resolve(role + ".token")).strip());
        page.waitForText("#health", "Healthy");
        if (role.equals("monitor")) {
          page.waitForText("#instances", "requires the role");
        } else {
          page.refreshUntilText("#counts", "work");
          page.refreshUntilText("#instances", "1 instance");
          page.clickText("#instances td", "");
          page.waitForText("#elements", "work");
          page.waitForText("#summary", "INCIDENT");
          assertThat(page.getText("#view").contains("Cancel")).isEqualTo(role.equals("operator"));
          page.openLink("instances?process=task");
        }
        page.clickText("header", "Sign out");
      }
    }
  }

  @Test
  void showsAnOutageAndNoEarlierAnswer() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, 1)) {
      int leaderId = cluster.faults.readStatus().controlLeader();
      int consoleNodeId = (leaderId + 2) % 3;
      page.openConsole(cluster, consoleNodeId);
      page.searchFor("first ");
      page.refreshUntilText("#matches", "No instance has this key");
      assertThat(page.getText("#matches")).contains("\"first \"");
      cluster.faults.resizePartitions(32);
      assertThat(
              TestCluster.runCommand("resize", "--pause", "--address=" + cluster.getAddressList())
                  .exitCode())
          .isZero();
      page.waitForText("#operations", "paused");

      cluster.faults.killNodes(List.of(leaderId, (leaderId + 1) % 3));
      page.searchFor("second");

      assertThat(page.getText("#matches")).doesNotContain("No instance has");
      page.clickText("#navigation", "Cluster");
      page.waitForText("#health", "Outage");
      page.waitForText("#problems", "has no quorum");
      page.waitForText(
          "#operations", "resize from 1 to 32 partitions: waiting for the control group");
      TestCluster.waitUntil(
          "no node leads control", () -> !page.getText("#nodes").contains("control"));
      try (CamundaClient client = cluster.openClient(consoleNodeId)) {
        TestCluster.waitUntil(
            "refusals are plotted",
            () -> {
              var _ =
                  client.newPublishMessageCommand().messageName("m").correlationKey("key").send();
              return page.getText("#throughput-legend").matches("(?s).*refused [1-9].*");
            });
      }
      page.saveScreenshot("outage");
    }
  }

  @Test
  void marksTheIntervalInWhichItsNodeWasPaused() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, 1)) {
      page.openConsole(cluster, 0);
      page.waitForText("#throughput-legend", "requests 0/s");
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
      page.editResponses("status", "json.control.term += 100; json.nodes[0].health = 'RECOVERING'");
      page.waitForText("#health", "Disconnected");
      cluster.faults.resumeNode(0);
      TestCluster.waitUntil(
          "the plot has a gap",
          () ->
              String.valueOf(
                      browser.executeScript(
                          "return document.querySelector('#throughput-plot path').getAttribute('d')"))
                  .matches("M.*M.*"));
      assertThat(page.getText("#changes"))
          .containsPattern("[\\d:]{8} to [\\d:]{8}\\s*The control group is led by");
      page.waitForText("#nodes .warn", "UP, RECOVERING");
      page.waitForText("#health", "Degraded");
      checkAxisLabelsFit();
    }
  }

  @Test
  void showsInstancesAndIncidentsWithoutTheIndex() throws Exception {
    try (TestCluster cluster =
            new TestCluster(directory, 1, Map.of("partitions", "2", "warm-up", "0s"));
        CamundaClient client = cluster.openClient(0)) {
      runCommand(
          new String[] {"--address=" + cluster.getAddressList()}, "history", "set", "--level=off");
      client.newDeployResourceCommand().addProcessModel(createTaskModel(), "task.bpmn").execute();
      var creation = client.newCreateInstanceCommand().bpmnProcessId("task").latestVersion();
      IntStream.range(0, 25).forEach(_ -> creation.execute());
      page.openConsole(cluster, 0);

      page.clickText("#navigation", "Incidents");
      page.waitForText("#incidents", "As of");
      assertThat(page.listTexts("#incidents .key")).hasSize(25);
      assertThat(page.getText("#incidents")).doesNotContain("Next");
      creation.execute();
      page.clickText("#incidents", "Refresh");
      page.clickText("#incidents", "Next");
      TestCluster.waitUntil("the second page", () -> page.listTexts("#incidents .key").size() == 1);

      page.clickText("#incidents td", "");
      page.waitForText("#summary", "INCIDENT");
      page.waitForText("#timeline", "The index is off");
    }
  }

  /** Its task has an incident, because the variable {@code type} is missing. */
  private static BpmnModelInstance createTaskModel() {
    return Bpmn.createExecutableProcess("task")
        .startEvent()
        .serviceTask("work", task -> task.zeebeJobTypeExpression("type"))
        .done();
  }

  private static void runCommand(String[] options, String... arguments) {
    TestCluster.CommandResult result =
        TestCluster.runCommand(
            Stream.concat(Stream.of(arguments), Stream.of(options)).toArray(String[]::new));
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
  }

  private void checkAxisLabelsFit() throws Exception {
    page.editResponses("status", "json.traffic[0].callCount = json.traffic[0].uptimeMillis");
    page.waitForText("#latency-plot", "10,000 ms");
    assertThat(
            browser.executeScript(
                "return [...document.querySelectorAll('.plot text')].every(label => label.getBBox().x >= 0)"))
        .isEqualTo(true);
  }

  private void checkFailover(TestCluster cluster, int leaderId, long term) throws Exception {
    cluster.faults.killNodes(List.of(leaderId));
    page.waitForText("#nodes", "DOWN");
    TestCluster.waitUntil(
        "partition 1 shows a new recorded leader with its engine",
        () -> {
          String recorded = page.getText("#partitions td:nth-child(4)");
          return !recorded.startsWith("node " + leaderId)
              && !recorded.endsWith("term " + term)
              && recorded.equals(page.getText("#partitions td:nth-child(5)"));
        });
    page.waitForText("#health", "Degraded");
    assertThat(page.getText("#changes")).contains("Partition 1 runs on");
    page.saveScreenshot("failover");

    cluster.faults.startNode(leaderId);
    page.waitForText("#health", "Healthy");
  }

  /** The pause makes the progress visible however fast the moves are. */
  private void checkResize(TestCluster cluster) throws Exception {
    String address = "--address=" + cluster.getAddressList();
    cluster.faults.resizePartitions(6);
    assertThat(TestCluster.runCommand("resize", "--pause", address).exitCode()).isZero();
    TestCluster.waitUntil(
        "the progress is shown",
        () -> !browser.findElements(By.cssSelector("#operations progress[max]")).isEmpty());
    page.waitForText("#operations", "paused");
    assertThat(page.getText("#operations")).contains("resize --resume").doesNotContain("s left");
    page.saveScreenshot("resize");

    assertThat(TestCluster.runCommand("resize", "--resume", "--wait", address).exitCode()).isZero();
    page.waitForText("#slot-map", ": partition 6");
    page.waitForText("#changes", "The cluster has 6 partitions");
    TestCluster.waitUntil("the operation has ended", () -> page.getText("#operations").isEmpty());
  }
}
