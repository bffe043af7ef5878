package io.tierflow.gateway.event;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.tierflow.protocol.event.Cursor;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.History;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedNetwork;
import io.tierflow.runtime.testing.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventReaderTest {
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
        ReadRequest.newBuilder().setAfter(Cursor.newBuilder().setClusterId(2)).build(),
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

    assertThat(permanences).containsExactly(isRefused);
  }
}
