package io.tierflow.engine.state.message;

import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The ranges of a log whose TTL started after their publication, and whose pages were too many to
 * rewrite in one transaction. A range stays until its messages are purged.
 */
final class TimeToLiveRestarts {

  private record Restart(long startPosition, long endPosition, long timeMillis) {}

  /** In the order of their times. */
  private final List<Restart> restarts = new ArrayList<>(0);

  void addRestart(long startPosition, long endPosition, long timeMillis) {
    restarts.removeIf(
        older -> older.startPosition >= startPosition && older.endPosition <= endPosition);
    restarts.add(new Restart(startPosition, endPosition, timeMillis));
  }

  void applyRestarts(List<BufferedMessage> messages) {
    for (int index = 0; index < restarts.size(); index++) {
      Restart restart = restarts.get(index);
      for (BufferedMessage message : messages) {
        if (message.position >= restart.startPosition && message.position < restart.endPosition) {
          message.restartTimeToLive(restart.timeMillis);
        }
      }
    }
  }

  boolean isEmpty() {
    return restarts.isEmpty();
  }

  void removeRestartsBefore(long position) {
    restarts.removeIf(restart -> restart.endPosition <= position);
  }

  void decode(RecordReader reader) {
    for (int remaining = reader.readInt(); remaining > 0; remaining--) {
      restarts.add(new Restart(reader.readLong(), reader.readLong(), reader.readLong()));
    }
  }

  void encode(RecordWriter writer) {
    writer.writeLong(restarts.size());
    for (int index = 0; index < restarts.size(); index++) {
      writer.writeLong(restarts.get(index).startPosition);
      writer.writeLong(restarts.get(index).endPosition);
      writer.writeLong(restarts.get(index).timeMillis);
    }
  }
}
