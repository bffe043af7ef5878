package io.tierflow.integration.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.api.response.ActivatedJob;
import io.tierflow.integration.support.TestCluster;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;

/** A support team's work in the console. */
class ConsoleInstancesTest extends ConsoleFixture {
  private static final String MARKUP = "<img id=injected src=x onerror=document.title='injected'>";

  /** A double cannot hold this number. */
  private static final long LARGE_NUMBER = 9_007_199_254_740_993L;

  @Test
  void listsTheShipmentsThatWaitAtCustoms() throws Exception {
    deployShipment("customs", "Clear customs");
    IntStream.range(0, 55).forEach(index -> createShipment("-" + index));
    deployShipment("customs", "Clear the customs");
    List<ActivatedJob> jobs = activateJobs("customs", 55);
    jobs.subList(0, 3).forEach(job -> client.newCompleteCommand(job).execute());
    List<String> waitingKeys = new ArrayList<>(List.of(Long.toString(createShipment("-new"))));
    jobs.stream()
        .skip(3)
        .forEach(job -> waitingKeys.add(Long.toString(job.getProcessInstanceKey())));

    page.clickText("#navigation", "Processes");
    page.refreshUntilText("#processes", processId + "\tv2\t56");
    page.clickText("#processes", processId);
    page.refreshUntil(
        "the counts are complete",
        () -> page.listTexts("#counts a").equals(List.of("Clear the customs53", "delivery3")));
    page.callInDiagram(() -> {
      page.waitForText("[data-container-id=customs]", "53");
      assertThat(page.browser.findElement(By.className("bjs-powered-by")).isDisplayed()).isTrue();
      page.browser.findElement(By.cssSelector("[data-element-id=customs]")).click();
      return null;
    });
    page.waitForText("#instances h2", "53 instances");

    page.browser.navigate().refresh();
    page.waitForText("#instances h2", "53 instances");
    page.saveScreenshot("instances");
    List<String> listedKeys = new ArrayList<>(page.listTexts("#instances .key"));
    page.clickText("#instances", "Next");
    page.waitForText("#instances", "Previous");
    listedKeys.addAll(page.listTexts("#instances .key"));
    assertThat(listedKeys).containsExactlyInAnyOrderElementsOf(waitingKeys);
  }

  @Test
  void showsWhatHappenedToAShipment() throws Exception {
    deployShipment("customs", "Clear customs");
    createShipment("-1");
    client
        .newFailCommand(activateJobs("customs", 1).getFirst())
        .retries(0)
        .errorMessage("no papers")
        .execute();
    page.searchFor(processId + "-1");
    page.waitForText("#summary", "no papers");
    page.clickText("#summary", "Retry");
    page.clickText("dialog", "Retry");
    client.newCompleteCommand(activateJobs("customs", 1).getFirst()).variable("duty", 12).execute();
    client
        .newPublishMessageCommand()
        .messageName("delivered")
        .correlationKey(processId + "-1")
        .execute();
    page.refreshUntilText("#summary", "COMPLETED");

    page.searchFor(processId + "-1");

    page.refreshUntilText("#timeline", "Instance ended");
    assertThat(page.listTexts("#timeline td:nth-child(2)").reversed())
        .containsExactly(
            "Instance started",
            "start start event",
            "abroad exclusive gateway",
            "Clear customs service task",
            "JOB_NO_RETRIESat Clear customs no papers",
            "Retried",
            "delivery intermediate catch event",
            "end end event",
            "Instance ended");
    page.waitForText("#variables", "duty\t12");
    page.callInDiagram(() -> {
      // After a refresh, bpmn-js also copies each marker to the container of the overlays.
      TestCluster.waitUntil(
          "the path is drawn", () -> page.listTexts(".djs-element.visited").size() == 5);
      assertThat(page.listValues(".djs-element.visited", "data-element-id"))
          .containsExactlyInAnyOrder("start", "abroad", "customs", "delivery", "end");
      assertThat(page.listValues(".taken", "data-element-id"))
          .hasSize(4)
          .contains("export")
          .doesNotContain("domestic");
      return null;
    });
    page.saveScreenshot("instance");
  }

  @Test
  void markupStaysText() throws Exception {
    deployShipment("customs", MARKUP);
    createInstance(processId, Map.of("id", MARKUP, MARKUP, LARGE_NUMBER));
    client
        .newFailCommand(activateJobs("customs", 1).getFirst())
        .retries(0)
        .errorMessage(MARKUP)
        .execute();
    page.browser.manage().logs().get("browser");

    page.openLink("incidents?process=" + processId);
    page.refreshUntilText("#incidents", MARKUP);
    page.searchFor(MARKUP);
    page.waitForText("#variables", MARKUP + "\t" + LARGE_NUMBER);
    page.refreshUntilText("#timeline", "at " + MARKUP + " " + MARKUP);

    assertThat(page.getText("#variables")).contains('"' + MARKUP + '"');
    assertThat(page.getText("#summary h2")).startsWith(MARKUP).contains("INCIDENT");
    page.callInDiagram(() -> {
      page.waitForText("[data-element-id=customs]", "<img");
      assertThat(page.listTexts("#injected")).isEmpty();
      return null;
    });
    assertThat(page.listTexts("#injected")).isEmpty();
    assertThat(page.browser.getTitle()).endsWith("Tierflow");
    assertThat(page.browser.manage().logs().get("browser").getAll()).isEmpty();
  }

  @Test
  void drawsAModelThatHasNoDiagramInItsOwnEncoding() throws Exception {
    String xml =
        """
        <?xml version="1.0" encoding="ISO-8859-1"?>
        <definitions xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL" id="d" targetNamespace="test">
          <process id="%s" isExecutable="true">
            <startEvent id="start"/><userTask id="fee" name="Gebühr"/><sequenceFlow id="flow" sourceRef="start" targetRef="fee"/>
          </process>
        </definitions>
        """
            .formatted(processId);
    client
        .newDeployResourceCommand()
        .addResourceBytes(xml.getBytes(StandardCharsets.ISO_8859_1), "plain.bpmn")
        .execute();

    page.openLink("instances?process=" + processId);

    page.refreshUntilText("#counts", "None");
    page.callInDiagram(() -> {
      page.waitForText("[data-element-id=fee]", "Gebühr");
      assertThat(page.listValues(".djs-connection", "data-element-id")).containsExactly("flow");
      return null;
    });
  }

  @Test
  void repairsOneInstance() throws Exception {
    deployShipment("customs", "Clear customs");
    long key = createShipment("-1");
    deployShipment("inspection", "Inspect");
    page.openLink("instances/" + key);

    page.clickText("#variables", "Add");
    page.browser.findElement(By.cssSelector("dialog [name=name]")).sendKeys("count");
    page.browser.findElement(By.cssSelector("dialog [name=value]")).sendKeys("" + LARGE_NUMBER);
    page.clickText("dialog", "Save");
    page.waitForText("#variables", "count\t" + LARGE_NUMBER);

    page.clickText("#summary", "Migrate");
    page.chooseOption("dialog [name=mapping]", "delivery");
    page.clickText("dialog", "Migrate");
    page.waitForText("dialog .bad", "customs");
    page.chooseOption("dialog [name=mapping]", "inspection");
    page.clickText("dialog", "Migrate");
    page.waitForText("#elements", "Inspect");

    page.clickText("#elements", "Skip");
    page.clickText("dialog", "Skip");
    page.waitForText("#elements", "delivery");

    page.clickText("#elements", "Move");
    page.chooseOption("dialog [name=target]", "inspection");
    page.clickText("dialog", "Move");
    page.waitForText("#elements", "Inspect");

    page.clickText("#summary", "Cancel");
    page.clickText("dialog", "Cancel the instance");
    page.refreshUntilText("#timeline", "Instance ended");
    assertThat(page.listTexts("#timeline .accent").reversed())
        .containsExactly("Migrated", "Modified", "Modified", "Cancelled");
    assertThat(page.getText("#summary")).contains("TERMINATED", "v2");
  }

  @Test
  void repairsInstancesInBatchesAfterADryRun() throws Exception {
    deployShipment("customs", "Clear customs");
    IntStream.range(0, 5).forEach(index -> createShipment("-" + index));
    List<ActivatedJob> jobs = activateJobs("customs", 5);
    for (int index = 0; index < 3; index++) {
      client
          .newFailCommand(jobs.get(index))
          .retries(0)
          .errorMessage(index < 2 ? "no papers" : "no duty")
          .execute();
    }
    client.newCompleteCommand(jobs.getLast()).execute();
    deployShipment("inspection", "Inspect");

    page.openLink("incidents?message=papers&process=" + processId);
    page.refreshUntilText("#incidents", "2 open incidents");
    page.clickText("#incidents", "Retry all");
    runBatch("Retry 2 incidents", "2 done");

    page.openLink("instances?version=1&process=" + processId);
    page.refreshUntil(
        "one incident is left",
        () -> page.listTexts("#counts a").equals(List.of("Clear customs4! 1", "delivery1")));
    page.clickText("#instances", "Migrate");
    page.chooseOption("dialog [name=mapping]", "delivery");
    page.clickText("dialog", "Count");
    page.waitForText("#dry-run", "1 instance would change, and 4 would fail");
    page.saveScreenshot("dry-run");
    page.chooseOption("dialog [name=mapping]", "inspection");
    runBatch("Migrate 5 instances", "5 done");
    page.saveScreenshot("batch");

    page.openLink("instances?element=inspection&process=" + processId);
    page.refreshUntilText("#instances", "4 instances");
    page.clickText("#instances", "Skip");
    runBatch("Advance 4 instances", "4 done");

    page.openLink("instances?element=delivery&process=" + processId);
    page.refreshUntilText("#instances", "5 instances");
    page.clickText("#instances", "Move");
    page.chooseOption("dialog [name=target]", "inspection");
    runBatch("Move 5 instances", "5 done");

    page.openLink("instances?key=" + processId + "-0&process=" + processId);
    page.refreshUntilText("#instances", "1 instance");
    page.clickText("#instances", "Cancel all");
    runBatch("Cancel 1 instance", "1 done");

    page.clickText("#navigation", "Batches");
    page.waitForText("#batches", "Retry of incidents");
    assertThat(page.listTexts("#batches td:nth-child(2)"))
        .map(String::strip)
        .containsExactly(
            "Cancellation", "Modification", "Modification", "Migration", "Retry of incidents");
    page.saveScreenshot("batches");
    page.openLink("instances?process=" + processId);
    page.refreshUntil(
        "the rest is running", () -> page.listTexts("#counts a").equals(List.of("Inspect4")));
  }

  @Test
  void statesWhichIncidentsItOmits() throws Exception {
    deployModel(
        startModel("-task")
            .serviceTask("work", task -> task.zeebeJobType(processId + "work"))
            .done());
    deployModel(
        startModel("-caller")
            .callActivity("call", call -> call.zeebeProcessId(processId + "-task"))
            .done());
    deployModel(
        startModel("-loop")
            .serviceTask(
                "item",
                task ->
                    task.zeebeJobType(processId + "item")
                        .multiInstance()
                        .zeebeInputCollectionExpression("for i in 1..250 return i"))
            .done());
    long callerKey = createInstance(processId + "-caller", Map.of());
    client.newFailCommand(activateJobs("work", 1).getFirst()).retries(0).execute();
    page.searchFor(Long.toString(callerKey));
    page.refreshUntilText("#elements", "Called instances may have incidents");
    assertThat(page.listTexts("#summary .good")).isEmpty();
    page.clickText("#elements", page.getText("#elements .key"));
    page.waitForText("#summary", "JOB_NO_RETRIES");
    assertThat(page.getText("#summary")).containsPattern("As of [\\d:]{8}");

    long loopKey = createInstance(processId + "-loop", Map.of());
    activateJobs("item", 250)
        .subList(224, 250)
        .forEach(job -> client.newFailCommand(job).retries(0).execute());
    page.openLink("instances/" + loopKey);
    page.waitForText("#elements", "Only the first 200 active elements");
    page.waitForText("#summary h2", "INCIDENT");
    page.refreshUntilText("#timeline", "Older");
    page.clickText("#timeline", "Older");
    page.waitForText("#timeline", "Instance started");
  }

  @Test
  void statesWhichVariablesItOmits() throws Exception {
    deployShipment("customs", "Clear customs");
    long instanceKey =
        createInstance(processId, Map.of("id", processId, "n".repeat(120), "visible"));
    page.openLink("instances/" + instanceKey);
    page.waitForText("#variables", "visible");
    assertThat(
            page.browser.executeScript(
                "const view = document.getElementById('variables'); return view.scrollWidth <= view.clientWidth"))
        .isEqualTo(true);
    assertThat(page.getText("#variables")).doesNotContain("omitted", "rounds");

    for (String name : List.of("first", "second")) {
      client.newSetVariablesCommand(instanceKey).variable(name, "text ".repeat(500_000)).execute();
    }
    page.browser.executeScript("delete JSON.rawJSON");
    page.clickText("#summary", "Refresh");
    page.waitForText("#variables", "Variables beyond 4 MiB in total are omitted");
    assertThat(page.getText("#variables")).contains("This browser rounds");
  }

  /** The key is not the instances' main one, so only the engine knows them. */
  @Test
  void showsTheEndOfAMatchDuringItsSearch() throws Exception {
    deployModel(
        startModel("")
            .intermediateCatchEvent()
            .message(message -> message.name("m").zeebeCorrelationKeyExpression("key"))
            .intermediateCatchEvent()
            .message(message -> message.name("n").zeebeCorrelationKeyExpression("other"))
            .done());
    long lastKey = 0;
    for (int index = 0; index < 10; index++) {
      lastKey = createInstance(processId, Map.of("key", processId + index, "other", processId));
      client
          .newPublishMessageCommand()
          .messageName("m")
          .correlationKey(processId + index)
          .execute();
    }
    client.newPublishMessageCommand().messageName("misspelled").correlationKey(processId).execute();
    page.openLink("instances?process=" + processId);
    page.refreshUntilText("#instances", "10 instances");
    page.editResponses(
        "v2/process-instances/search",
        "if (!json.index) await fetch('v2/process-instances/%d/cancellation', {method: 'POST'})"
            .formatted(lastKey));

    page.searchFor(processId);

    page.waitForText("#matches", "misspelled");
    assertThat(page.listTexts("#matches .good")).hasSize(9);
    assertThat(page.getText("#matches"))
        .containsAnyOf("TERMINATED", "1 further instance just ended")
        .doesNotContain("Only");
  }
}
