package io.tierflow.gateway.core;

import io.tierflow.gateway.call.CallResult;
import io.tierflow.gateway.call.Requests;
import io.tierflow.gateway.jobs.JobHost;
import io.tierflow.gateway.jobs.PartitionLink;
import io.tierflow.gateway.routing.CoreContext;
import io.tierflow.gateway.routing.DeadlineTimer;
import io.tierflow.gateway.routing.PartitionChannel;
import io.tierflow.gateway.routing.RequestRouter;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.JobDemand;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.UnansweredResults;
import io.tierflow.runtime.EventLoop;
import io.tierflow.runtime.LoopContext;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Connects job delivery to the core's loop, router and partition channels. */
final class JobRouting implements JobHost {
  private final CoreContext context;
  private final RequestRouter router;
  private final LoopContext node;
  private final Supplier<Metadata> metadata;

  JobRouting(
      CoreContext context, RequestRouter router, LoopContext node, Supplier<Metadata> metadata) {
    this.node = node;
    this.metadata = metadata;
    this.context = context;
    this.router = router;
  }

  static CommandResult translateResult(CallResult result) {
    return switch (result.outcome()) {
      case OK -> CommandResult.APPLIED;
      case NOT_FOUND -> CommandResult.JOB_NOT_FOUND;
      case FAILED_PRECONDITION -> CommandResult.WRONG_STATE;
      default -> CommandResult.INCONCLUSIVE;
    };
  }

  @Override
  public long getNanos() {
    return context.getNanos();
  }

  @Override
  public int getFeatureLevel() {
    return context.causalContext.getFeatureLevel();
  }

  @Override
  public boolean isServing(int slot) {
    return router.isServing(slot);
  }

  @Override
  public EventLoop.Timer scheduleTask(long delayNanos, Runnable task) {
    return context.scheduleTask(delayNanos, task);
  }

  @Override
  public EarliestTimer createTimer(Runnable action) {
    return new DeadlineTimer(context, action)::runWithin;
  }

  @Override
  public void requestFlush() {
    context.requestFlush();
  }

  @Override
  public void deferCallback(Runnable callback) {
    context.deferCallback(callback);
  }

  @Override
  public void sendToOtherGateways(UnansweredResults results) {
    Envelope envelope = Envelope.newBuilder().setUnansweredResults(results).build();
    for (Member member : metadata.get().getMembersList()) {
      if (member.getNodeId() != node.nodeId()) {
        node.network().send(member.getNodeId(), envelope);
      }
    }
  }

  @Override
  public void submitCommand(
      Request.Builder command, long timeoutMillis, Consumer<CommandResult> callback) {
    router.submitCall(
        Requests.addressToSlot(command),
        timeoutMillis,
        result -> callback.accept(translateResult(result)));
  }

  @Override
  public void startCommand(Request.Builder command, Consumer<CommandResult> callback) {
    router.startCall(
        Requests.addressToSlot(command),
        Limits.MAX_RETRY_MILLIS,
        result -> callback.accept(translateResult(result)));
  }

  /** The job session's view of {@code channel}. */
  record ChannelLink(CoreContext context, PartitionChannel channel) implements PartitionLink {
    @Override
    public int getPartitionId() {
      return channel.partitionId;
    }

    @Override
    public boolean isServing() {
      return channel.link.isServing();
    }

    @Override
    public boolean isRetired() {
      return channel.link.isRetired();
    }

    @Override
    public long getTerm() {
      return channel.link.getTerm();
    }

    @Override
    public void setHasJobSession(boolean hasJobSession) {
      channel.hasJobSession = hasJobSession;
    }

    @Override
    public void setDemand(JobDemand demand) {
      channel.setDemand(demand);
    }

    @Override
    public boolean hasPartitionTime() {
      return channel.clock.hasSample();
    }

    @Override
    public long getPartitionTimeMillis() {
      return channel.clock.getUndelayedMillis(context.getNanos());
    }

    @Override
    public long getEarliestSlotTimeMillis() {
      return channel.clock.getEarliestSlotMillis(context.getNanos());
    }
  }
}
