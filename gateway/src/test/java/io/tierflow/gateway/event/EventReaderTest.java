package io.tierflow.gateway.event;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.tierflow.protocol.EventPages;
import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.event.Resolved;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.EventPage;
import io.tierflow.protocol.schema.History;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.protocol.schema.StoredPage;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventReaderTest {
  @Test
  void cursorFollowsTheResponsesOfALargeBatch() {
    List<StoredPage> pages = new ArrayList<>();
    Event event = Event.newBuilder().setInstanceKey(1).setProcessId("x".repeat(100_000)).build();
    for (int slot = 0; slot < 3; slot++) {
      for (int checkpoint = 11; checkpoint <= 20; checkpoint++) {
        pages.add(
            EventPages.createPage(
                EventPages.createKey(slot, checkpoint, 1),
                EventPage.newBuilder().addEvents(event).build().toByteString()));
      }
    }
    List<Long> cursors = new ArrayList<>(List.of(10L));

    new EventBatch(null, pages, createResolved(18), createResolved(10), List.of())
        .decodeResponses()
        .forEachRemaining(response -> {
          assertThat(response.getEventsList())
              .allMatch(sent -> sent.getCheckpoint() > cursors.getLast());
          if (response.hasResolved()) {
            cursors.add(response.getResolved().getCursor().getCheckpoint());
          }
        });

    assertThat(cursors).isSorted().contains(11L, 14L, 17L).endsWith(18L);
  }

  private static Resolved createResolved(long checkpoint) {
    return Resolved.newBuilder().setCursor(Cursor.newBuilder().setCheckpoint(checkpoint)).build();
  }

  @ParameterizedTest
  @CsvSource({"NONE, 0, false", "LOADED, 3, false", "NONE, 1, true", "FINISHED, 0, true"})
  void cursorOfAnotherClusterIsRefusedOnlyOnceNoRestoreCanRelateIt(
      Restore.Phase phase, int deploymentCount, boolean isRefused) {
    Metadata metadata =
        Metadata.newBuilder()
            .setClusterId(1)
            .setDeploymentCount(deploymentCount)
            .setHistory(History.getDefaultInstance())
            .setRestore(Restore.newBuilder().setPhase(phase))
            .build();
    ReadRequest request =
        ReadRequest.newBuilder().setAfter(Cursor.newBuilder().setClusterId(2)).build();

    assertThat(listFailurePermanences(metadata, request)).containsExactly(isRefused);
  }

  /** The export has read cluster 1, returned to its source 2, and comes back. */
  @ParameterizedTest
  @CsvSource({"500, 1", "499, 0"})
  void lowerCursorOfTheSourceOpensAGapUnlessItIsOutdated(long maxWrittenCheckpoint, int gapCount) {
    Metadata.Builder metadata = Metadata.newBuilder().setClusterId(1).setCheckpoint(600);
    metadata.addTimelinesBuilder().setId(1);
    metadata.getRestoreBuilder().setPhase(Restore.Phase.FINISHED).setCheckpoint(10);
    metadata.getHistoryBuilder().getRestoredCutBuilder().setClusterId(2);
    metadata
        .getHistoryBuilder()
        .addConsumersBuilder()
        .setName("audit")
        .setAcknowledgedCheckpoint(500);
    ReadRequest request =
        ReadRequest.newBuilder()
            .setConsumer("audit")
            .setLastCursor(Cursor.newBuilder().setClusterId(2).setCheckpoint(20))
            .setMaxWrittenCheckpoint(maxWrittenCheckpoint)
            .build();

    assertThat(listFailurePermanences(metadata.build(), request)).hasSize(gapCount);
  }

  /** Opens a reader, whose request for a gap the control group refuses. */
  private static List<Boolean> listFailurePermanences(Metadata metadata, ReadRequest request) {
    Scheduler scheduler = new Scheduler(1);
    SimulatedProcess process = new SimulatedProcess(scheduler, 0);
    EventReaders readers =
        new EventReaders(
            process.createLoopContext(new SimulatedNetwork(scheduler).attachProcess(process)),
            () -> metadata,
            _ -> null,
            (_, _, callback) ->
                callback.accept(
                    ControlResponse.newBuilder()
                        .setStatus(ControlResponse.Status.REFUSED)
                        .build()));
    List<Boolean> permanences = new ArrayList<>();

    readers.openReader(
        request,
        new EventReader.Listener() {
          @Override
          public void onBatch(EventBatch batch) {
            fail("The stream has sent " + batch);
          }

          @Override
          public void onFailure(String cause, boolean isPermanent) {
            permanences.add(isPermanent);
          }
        });
    return permanences;
  }
}
