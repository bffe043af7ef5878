package io.tierflow.engine;

import static io.tierflow.engine.Models.START;
import static io.tierflow.engine.Models.connectItems;
import static io.tierflow.engine.Models.createExtensions;
import static io.tierflow.engine.Models.createLoop;
import static io.tierflow.engine.Models.createNode;
import static io.tierflow.engine.Models.createProcess;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.IncidentView;
import io.tierflow.protocol.schema.ListRecords;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.UserTaskView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A search by instance excludes the other instances of its slot. The engine visits the elements of
 * an instance with 10 records, and scans the slot of one with 100.
 */
class InstanceFilterTest extends EngineFixture {
  private static final int PAGE_LIMIT = 7;

  @ParameterizedTest
  @ValueSource(ints = {10, 100})
  void listsOnlyTheUserTasksOfOneInstance(int recordCount) {
    String userTask =
        createNode(
            "userTask", "review", createExtensions("<zeebe:userTask/>"), createLoop(false, "", ""));
    for (long key : startInstancesInOneSlot(userTask, recordCount)) {
      assertThat(listPages(key, Request.Builder::setListUserTasks))
          .flatMap(Page::getUserTasksList)
          .hasSize(recordCount)
          .doesNotHaveDuplicates()
          .extracting(UserTaskView::getInstanceKey)
          .containsOnly(key);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 100})
  void listsOnlyTheIncidentsOfOneInstance(int recordCount) {
    // The variable that holds the correlation key is missing, which raises an incident.
    String receiveTask =
        createNode("receiveTask", "receive messageRef='scan'", createLoop(false, "", ""));
    for (long key : startInstancesInOneSlot(receiveTask, recordCount)) {
      assertThat(listPages(key, Request.Builder::setListIncidents))
          .flatMap(Page::getIncidentsList)
          .hasSize(recordCount)
          .doesNotHaveDuplicates()
          .extracting(IncidentView::getInstanceKey)
          .containsOnly(key);
    }
  }

  private List<Long> startInstancesInOneSlot(String activity, int itemCount) {
    client.deployResource(createProcess(PROCESS, connectItems(START, activity)));
    String variables = "{'items':" + formatRange(itemCount) + "}";
    List<Long> keys =
        IntStream.range(0, 3)
            .mapToObj(_ -> client.createInstance(PROCESS, "k", variables))
            .toList();
    assertThat(keys.stream().map(Keys::getSlot).distinct()).hasSize(1);
    return keys;
  }

  private List<Page> listPages(
      long instanceKey, BiConsumer<Request.Builder, ListRecords> setCommand) {
    List<Page> pages = new ArrayList<>();
    ListRecords.Builder query =
        ListRecords.newBuilder()
            .setInstanceKey(instanceKey)
            .setStartKey(instanceKey)
            .setLimit(PAGE_LIMIT);
    do {
      Request.Builder request = client.startRequestForKey(query.getStartKey()).clearRequestId();
      setCommand.accept(request, query.build());
      pages.add(client.sendAndExpectOk(request).getPage());
      query.setStartKey(pages.getLast().getNextKey());
    } while (pages.getLast().hasNextKey());
    return pages;
  }
}
