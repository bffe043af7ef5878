package io.tierflow.gateway.api;

import io.tierflow.gateway.core.CallResult;
import io.tierflow.gateway.core.GatewayCore;
import io.tierflow.gateway.core.Outcome;
import io.tierflow.gateway.jobs.JobHandle;
import io.tierflow.gateway.jobs.JobReceiver;
import io.tierflow.protocol.schema.LeasedJob;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects a poll or stream on an I/O thread with its handle on the core's loop. */
public final class WorkerCall {
  private static final CallResult TOO_MANY_WORKERS =
      CallResult.createFailure(
          Outcome.OVERLOADED, "The gateway has too many workers or job types; use another node");
  private static final CallResult SHUTTING_DOWN =
      CallResult.createFailure(Outcome.UNAVAILABLE, "The gateway is shutting down; reconnect");

  private final CoreBridge bridge;
  private final ReplyQueue replies;
  private final JobListener listener;

  /** Confined to the core's loop. */
  private @Nullable JobHandle handle;

  /** Opens a worker on the core's loop. */
  interface Opener {
    @Nullable JobHandle openWorker(GatewayCore core, JobReceiver receiver);
  }

  WorkerCall(CoreBridge bridge, JobListener listener) {
    this.bridge = bridge;
    this.listener = listener;
    replies = bridge.getReplyQueue();
  }

  WorkerCall start(Opener opener) {
    boolean isQueued =
        bridge.offerCall(
            0,
            core -> {
              handle = opener.openWorker(core, new Receiver());
              if (handle == null) {
                replies.addReply(() -> listener.onFailure(TOO_MANY_WORKERS));
              }
            });
    if (!isQueued) {
      listener.onFailure(ClientApi.QUEUE_FULL);
    }
    return this;
  }

  /** The client has disconnected or cancelled the call. */
  public void close() {
    runWithHandle(JobHandle::close);
  }

  public void setReady(boolean isReady) {
    runWithHandle(open -> open.setReady(isReady));
  }

  private void runWithHandle(Consumer<JobHandle> action) {
    bridge.runOnCore(core -> {
      if (handle != null) {
        action.accept(handle);
      }
    });
  }

  private final class Receiver implements JobReceiver {
    @Override
    public void onJobs(List<LeasedJob> jobs) {
      replies.addReply(() -> {
        if (!listener.writeJobs(jobs)) {
          bridge.runOnCore(core -> core.returnJobs(jobs));
        }
      });
    }

    @Override
    public void onStreamClosed() {
      replies.addReply(() -> listener.onFailure(SHUTTING_DOWN));
    }
  }
}
