package io.tierflow.storage.log;

import io.tierflow.runtime.EventLoop;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Passes compaction events to the event loop that opened each group. Thread-safe. */
final class GroupOwners implements LogCompactor.Listener {
  record Owner(LogSession session, EventLoop loop, SessionGroupLog log) {}

  private final Map<Integer, Owner> owners = new ConcurrentHashMap<>();

  /** A group stays with one session, because operations of different sessions have no order. */
  void registerOwner(int groupId, Owner owner) {
    owners.merge(
        groupId,
        owner,
        (previous, next) -> {
          if (!previous.session().equals(next.session())) {
            throw new IllegalStateException("Group " + groupId + " was opened by another session");
          }
          return next;
        });
  }

  @Override
  public void onFlushRequired(int groupId) {
    notifyOwner(groupId, SessionGroupLog::requestFlush);
  }

  @Override
  public void onBaseIndexAdvanced(int groupId, long baseIndex) {
    notifyOwner(groupId, log -> log.advanceBaseIndex(baseIndex));
  }

  private void notifyOwner(int groupId, Consumer<SessionGroupLog> action) {
    Owner owner = owners.get(groupId);
    if (owner != null) {
      owner.loop().execute(() -> action.accept(owner.log()));
    }
  }
}
