package io.tierflow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tierflow.loadtest.chaos.ClusterStatus;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** The console in headless Chromium. Screenshots go to target/screenshots. */
class ConsoleTest {
  private static final String MARKUP = "<img id=injected src=x onerror=document.title='injected'>";

  /** A double cannot hold this number. */
  private static final long LARGE_NUMBER = 9_007_199_254_740_993L;

  @TempDir Path directory;
  private ChromeDriver browser;

  @BeforeEach
  void startBrowser() {
    Optional<File> chromium = findProgram("chromium");
    Optional<File> driver = findProgram("chromedriver");
    assumeTrue(chromium.isPresent() && driver.isPresent(), "chromium or chromedriver is missing");
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(chromium.get())
            .addArguments(
                "--headless",
                "--window-size=1360,1300",
                "--disable-gpu",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    options.setAcceptInsecureCerts(true);
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(driver.get()).build(), options);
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
    assertThat(getText("#health")).isEqualTo("Degraded");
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
            "const found = document.querySelector(arguments[0]); return found.innerText ?? found.textContent",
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

  private static Optional<File> findProgram(String name) {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst();
  }
}
