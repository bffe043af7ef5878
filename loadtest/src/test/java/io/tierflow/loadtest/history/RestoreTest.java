package io.tierflow.loadtest.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.tierflow.loadtest.history.HistoryEvent.CreationAnswered;
import io.tierflow.loadtest.history.HistoryEvent.CreationSent;
import io.tierflow.loadtest.history.HistoryEvent.MessageAnswered;
import io.tierflow.loadtest.history.HistoryEvent.MessageSent;
import io.tierflow.loadtest.workload.Message;
import io.tierflow.loadtest.workload.MessagePlan;
import io.tierflow.loadtest.workload.Workload;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreTest {
  private static final Answer OK = new Answer(Status.OK, false);

  private final MessagePlan plan = new MessagePlan(Workload.SHIPMENT, 1, 0);

  private HistoryChecker openChecker(Path file) {
    return new HistoryChecker(
        plan, 30_000, new InstanceTable(file, 1), String::valueOf, _ -> {}, _ -> {});
  }

  @Test
  void abandonsOnlyShipmentsWithOutstandingWork(@TempDir Path directory) {
    HistoryChecker interrupted = openChecker(directory.resolve("table"));
    int[] positions = {5, Message.CLOSE_CUSTOMS, Message.CLOSE, 5};
    for (int shipment = 0; shipment < positions.length; shipment++) {
      interrupted.checkEvent(new CreationSent(shipment, positions[shipment], 0));
      interrupted.checkEvent(new CreationAnswered(shipment, OK, 100 + shipment));
      Message message =
          new Message(shipment, positions[shipment], Message.Stream.TRACKING, 1, false);
      interrupted.checkEvent(new MessageSent(message, 0));
      if (shipment < 3) {
        interrupted.checkEvent(new MessageAnswered(message, OK));
      }
    }
    interrupted.checkEvent(new CreationSent(4, 5, 0));

    HistoryChecker restored = openChecker(directory.resolve("table"));
    Map<Integer, Integer> nextPositions = new TreeMap<>();

    assertThat(restored.restoreShipments(nextPositions::put)).isEqualTo(5);
    assertThat(nextPositions).isEqualTo(Map.of(0, 6, 1, Message.CLOSE));
    assertThat(IntStream.range(0, 5).filter(restored::isAbandoned)).containsExactly(2, 3, 4);
  }
}
