package io.tierflow.control;

import io.tierflow.protocol.schema.ControlMessage;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.raft.LeaderSession;
import io.tierflow.runtime.FileStore;
import io.tierflow.runtime.LoopContext;
import java.util.function.Consumer;

/** One node's part of the control tier. Only the signatures exist so far. */
public final class ControlPlane {
  public ControlPlane(
      LoopContext context,
      ControlSettings settings,
      FileStore metadataFiles,
      long diskId,
      Consumer<Metadata> listener) {}

  public void start() {}

  public void onMessage(int fromNodeId, ControlMessage message) {}

  public void onLeaderHint(LeaderHint hint) {}

  public void onConnectionReset(int nodeId) {}

  public LeaderSession.Listener onSessionStarted(LeaderSession session) {
    return new LeaderSession.Listener() {
      @Override
      public void onProgress() {}

      @Override
      public void onSessionEnded(String reason) {}
    };
  }

  public void reportGroup(GroupReport report) {}

  public void withdrawReport(int groupId) {}

  public void submit(
      ControlRequest request, long timeoutMillis, Consumer<ControlResponse> callback) {}

  public void setDiskUsage(long usableBytes, long totalBytes) {}
}
