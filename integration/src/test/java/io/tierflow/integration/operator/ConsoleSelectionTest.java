package io.tierflow.integration.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.camunda.client.api.response.ActivatedJob;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.By;

/** An action changes only what its page has shown, and a page shows only what is known. */
class ConsoleSelectionTest extends ConsoleFixture {
  @Test
  void batchChangesOnlyTheCountedInstances() throws Exception {
    openList(3, "");
    page.clickText("#instances", "Cancel all");
    page.clickText("dialog", "Count");
    page.waitForText("#confirm", "Cancel 3 instances");
    IntStream.range(3, 10).forEach(index -> createShipment("-" + index));

    page.clickText("dialog", "Cancel 3 instances");

    page.waitForText("#batches h2", "COMPLETED");
    assertThat(page.getText("#batches .progress")).isEqualTo("3 done");
  }

  @Test
  void batchOmitsWhatTheIndexDoesNotList() throws Exception {
    openList(3, "");
    page.editResponses(
        "v2/process-instances/search", "json.items.length = json.page.totalItems = 2");
    page.refreshUntilText("#instances", "2 instances");

    page.clickText("#instances", "Cancel all");

    runBatch("Cancel 2 instances", "2 done");
  }

  @Test
  void batchOverALongListNamesNoNumber() throws Exception {
    openList(2, "");
    page.editResponses("v2/process-instances/search", "json.page.totalItems = 1001");

    page.clickText("#instances", "Cancel all");

    runBatch("Cancel all that match", "2 done");
  }

  @Test
  void noDialogOutlastsItsFilter() throws Exception {
    openList(2, "");
    page.browser.executeScript(
        """
        const input = document.querySelector('[name=key]');
        input.value = arguments[0];
        input.dispatchEvent(new Event('change'));
        document.querySelector('#instances button.bad').click();
        """,
        processId + "-0");
    page.waitForText("#instances h2", "1 instance");
    assertThat(page.listTexts("dialog[open]")).isEmpty();

    page.clickText("#instances", "Cancel all");
    page.waitForText("dialog", processId + "-0");
    page.browser.navigate().back();

    page.waitForText("#instances h2", "2 instances");
    assertThat(page.listTexts("dialog[open]")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"value=7, name too", "version=abc, positive number", "state=x, is unknown"})
  void incompleteConditionIsRefused(String condition, String expected) throws Exception {
    page.openLink("instances?process=any&" + condition);

    page.waitForText("#instances .bad", expected);
  }

  @Test
  void cancellationNamesTheCalledInstancesThatItOmits() throws Exception {
    deployShipment("customs", "Clear customs");
    deployModel(
        startModel("-caller").callActivity("call", call -> call.zeebeProcessId(processId)).done());
    createInstance(processId + "-caller", Map.of("id", processId));
    createShipment("-1");
    page.openLink("instances?process=" + processId);
    page.refreshUntilText("#instances", "2 instances");

    page.clickText("#instances", "Cancel all");
    page.clickText("dialog", "Count");

    page.waitForText("#dry-run", "It omits 1 of the list");
    assertThat(page.getText("#dry-run")).contains("called instances");
  }

  @ParameterizedTest
  @CsvSource({"Skip, first export behind", "Move, first export"})
  void marksOnlyTheFlowsThatAModifiedInstanceTook(String action, String expectedIds)
      throws Exception {
    processId += action;
    deployModel(
        startModel("")
            .sequenceFlowId("first")
            .exclusiveGateway("abroad")
            .sequenceFlowId("export")
            .conditionExpression("true")
            .userTask("customs")
            .sequenceFlowId("behind")
            .userTask("delivery")
            .moveToLastExclusiveGateway()
            .sequenceFlowId("domestic")
            .defaultFlow()
            .connectTo("delivery")
            .done());
    page.openLink("instances/" + createShipment(""));
    page.clickText("#elements", action);
    if (action.equals("Move")) {
      page.chooseOption("dialog [name=target]", "delivery");
    }
    page.clickText("dialog", action);

    page.refreshUntilText("#timeline", "delivery user task");
    page.refreshUntil(
        "the taken flows are " + expectedIds,
        () ->
            Set.copyOf(page.callInDiagram(() -> page.listValues(".taken", "data-element-id")))
                .equals(Set.of(expectedIds.split(" ", -1))));
  }

  @Test
  void emptySearchStatesHowCurrentItIs() throws Exception {
    page.searchFor(processId);

    page.waitForText("#matches", "The index may lack one that began after");
  }

  @Test
  void retryOfAResolvedIncidentChangesNothing() throws Exception {
    deployShipment("customs", "Clear customs");
    long key = createShipment("");
    ActivatedJob job = activateJobs("customs", 1).getFirst();
    client.newFailCommand(job).retries(0).execute();
    page.openLink("instances/" + key);
    page.clickText("#summary", "Retry");
    client.newUpdateRetriesCommand(job).retries(5).execute();
    long incidentKey =
        client.newIncidentSearchRequest().execute().items().stream()
            .filter(incident -> incident.getProcessInstanceKey() == key)
            .findFirst()
            .orElseThrow()
            .getIncidentKey();
    client.newResolveIncidentCommand(incidentKey).execute();

    page.clickText("dialog", "Retry");

    page.waitForText("dialog .bad", Long.toString(incidentKey));
    assertThat(activateJobs("customs", 1).getFirst().getRetries()).isEqualTo(5);
  }

  @Test
  void addingAnExistingVariableIsRefused() throws Exception {
    deployShipment("customs", "Clear customs");
    page.openLink("instances/" + createShipment(""));
    page.clickText("#variables", "Add");
    page.browser.findElement(By.cssSelector("dialog [name=name]")).sendKeys("id");
    page.browser.findElement(By.cssSelector("dialog [name=value]")).sendKeys("1");

    page.clickText("dialog", "Save");

    page.waitForText("dialog .bad", "The variable id exists");
  }

  @Test
  void batchPageOutlastsAnOutageAndLabelsItsProgress() throws Exception {
    openList(1, "");
    page.clickText("#instances", "Cancel all");
    runBatch("Cancel 1 instance", "1 done");
    page.editResponses(
        "v2/batch-operations/" + page.browser.getCurrentUrl().replaceFirst(".*/", ""),
        """
        if (window.isCut) throw new TypeError('Failed to fetch');
        Object.assign(json, {state: window.batchState ?? 'ACTIVE', progress: 0.41})
        """);
    page.refreshUntilText("#batches .progress", "41% searched");

    page.browser.executeScript("window.isCut = true");
    page.waitForText("#batches", "Failed to fetch");
    page.browser.executeScript("window.isCut = false; window.batchState = 'CANCELED'");

    page.waitForText("#batches h2", "CANCELED");
    assertThat(page.listTexts("#batches progress")).isEmpty();
  }

  @Test
  void offersNoEmptyPage() throws Exception {
    openList(100, "");

    page.clickText("#instances", "Next");
    page.waitForText("#instances .pager", "Previous");
    assertThat(page.getText("#instances .pager")).doesNotContain("Next");

    page.clickText("#instances", "Previous");
    page.waitForText("#instances .pager", "Next");
    assertThat(page.getText("#instances .pager")).doesNotContain("Previous");
  }

  @Test
  void migrationPreselectsNoOlderVersion() throws Exception {
    deployShipment("customs", "Clear customs");
    deployShipment("inspection", "Inspect");
    page.openLink("instances/" + createShipment(""));

    page.clickText("#summary", "Migrate");

    page.waitForText("dialog", "No newer version is deployed");
  }

  @Test
  void migrationOfAListAsksOnlyForItsElements() throws Exception {
    openList(2, "&version=1");
    client.newCompleteCommand(activateJobs("customs", 2).getFirst()).execute();
    deployShipment("inspection", "Inspect");
    page.openLink("instances?version=1&element=delivery&process=" + processId);
    page.refreshUntilText("#instances h2", "1 instance");

    page.clickText("#instances", "Migrate");

    page.waitForText("#mappings", "That version has every active element");
  }

  private void openList(int instanceCount, String parameters) throws Exception {
    deployShipment("customs", "Clear customs");
    IntStream.range(0, instanceCount).forEach(index -> createShipment("-" + index));
    page.openLink("instances?process=" + processId + parameters);
    page.refreshUntilText("#instances h2", instanceCount + " instance");
  }
}
