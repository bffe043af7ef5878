package io.tierflow.node.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class CheckpointReaderTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final List<Consumer<ControlResponse>> callbacks = new ArrayList<>();
  private long localCheckpoint = 10;
  private final CheckpointReader reader =
      new CheckpointReader(
          new SimulatedProcess(scheduler, 0).createEventLoop(),
          (_, callback) -> callbacks.add(callback),
          () -> localCheckpoint);

  @Test
  void callsShareOnlyARequestThatFollowsThem() {
    List<Future<Long>> earlyReads = List.of(reader.readCheckpoint(), reader.readCheckpoint());
    scheduler.runFor(Duration.ofSeconds(1));
    Future<Long> lateRead = reader.readCheckpoint();
    scheduler.runFor(Duration.ofSeconds(1));

    localCheckpoint = 11;
    callbacks.getFirst().accept(ControlResponse.getDefaultInstance());

    assertThat(callbacks).hasSize(2);
    assertThat(earlyReads).map(Future::resultNow).containsExactly(11L, 11L);
    assertThat(lateRead).isNotDone();
  }

  @Test
  void timeoutGivesNoCheckpoint() {
    Future<Long> read = reader.readCheckpoint();
    scheduler.runFor(Duration.ofSeconds(1));

    callbacks
        .getFirst()
        .accept(ControlResponse.newBuilder().setStatus(ControlResponse.Status.TIMEOUT).build());

    assertThat(read.state()).isEqualTo(Future.State.FAILED);
  }
}
