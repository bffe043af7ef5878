package io.tierflow.engine.state.message;

import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordWriter;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Lets the messages of one correlation key start one instance of a process at a time. The lock is
 * <em>in transition</em> from a start, or from the end of its holder, until an instance that holds
 * it has settled or none can start. Clients see its previous holder until then.
 */
public final class StartLock {
  static final ProcessMap.Layout<StartLock> LAYOUT =
      new ProcessMap.Layout<>() {
        @Override
        public String getProcessId(StartLock lock) {
          return lock.processId;
        }

        @Override
        public StartLock decodeEntry(RecordReader reader, boolean isInPage) {
          StartLock lock = new StartLock(reader.readString());
          lock.isHeld = reader.readLong() != 0;
          lock.holderKey = reader.readKey();
          lock.transitionKey = reader.readKey();
          if (lock.isInTransition()) {
            lock.predecessorKey = reader.readKey();
            lock.waitingChannelNames = reader.readStrings();
          }
          if (reader.getVersion() >= 4) {
            lock.queuedChannelNames = reader.readStrings();
          }
          return lock;
        }

        @Override
        public void encodeEntry(StartLock lock, RecordWriter writer, boolean isInPage) {
          writer.writeString(lock.processId);
          writer.writeLong(lock.isHeld ? 1 : 0);
          writer.writeKey(lock.holderKey);
          writer.writeKey(lock.transitionKey);
          if (lock.isInTransition()) {
            writer.writeKey(lock.predecessorKey);
            writer.writeStrings(lock.waitingChannelNames);
          }
          writer.writeStrings(lock.queuedChannelNames);
        }
      };

  private final String processId;
  private boolean isHeld = true;
  private long holderKey;
  private long transitionKey;
  private long predecessorKey;
  private List<String> waitingChannelNames = List.of();
  private List<String> queuedChannelNames = List.of();

  StartLock(String processId) {
    this.processId = processId;
  }

  public String getProcessId() {
    return processId;
  }

  /** Returns false while a successor may start. */
  public boolean isHeld() {
    return isHeld;
  }

  /**
   * Returns the instance that clients see as the holder. It is 0 during the first transition, and
   * in a lock that version 0.1.0 took.
   */
  public long getHolderKey() {
    return holderKey;
  }

  public boolean isInTransition() {
    return transitionKey != 0;
  }

  /** Returns the key of the message or instance that began the current transition, or 0. */
  public long getTransitionKey() {
    return transitionKey;
  }

  /** Returns the ended instance that waits for the current transition, or 0. */
  public long getPredecessorKey() {
    return predecessorKey;
  }

  public void setPredecessorKey(long instanceKey) {
    predecessorKey = instanceKey;
  }

  /** Returns the channels whose group for this process waits for the current transition. */
  public List<String> getWaitingChannelNames() {
    return waitingChannelNames;
  }

  public void addWaitingChannel(String name) {
    waitingChannelNames = addName(waitingChannelNames, name);
  }

  /** Returns the channels in which a start message may wait for this lock. */
  public List<String> getQueuedChannelNames() {
    return queuedChannelNames;
  }

  public void addQueuedChannel(String name) {
    queuedChannelNames = addName(queuedChannelNames, name);
  }

  public void retainQueuedChannels(Predicate<String> filter) {
    queuedChannelNames = queuedChannelNames.stream().filter(filter).toList();
  }

  public void release(long instanceKey) {
    isHeld = false;
    if (!isInTransition()) {
      transitionKey = instanceKey;
      holderKey = instanceKey;
    }
  }

  public void finishTransition(long newHolderKey) {
    holderKey = newHolderKey;
    transitionKey = 0;
    predecessorKey = 0;
    waitingChannelNames = List.of();
  }

  void acquire(long messageKey) {
    isHeld = true;
    if (!isInTransition()) {
      transitionKey = messageKey;
    }
  }

  private static List<String> addName(List<String> names, String name) {
    return names.contains(name) ? names : Stream.concat(names.stream(), Stream.of(name)).toList();
  }
}
