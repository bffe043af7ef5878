package io.tierflow.engine.request;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.GatewayId;
import io.tierflow.engine.barrier.SignalBarrier;
import io.tierflow.engine.execution.Execution;
import io.tierflow.engine.execution.message.PendingSignals;
import io.tierflow.engine.execution.message.Signals;
import io.tierflow.engine.hold.GatewayCall;
import io.tierflow.engine.hold.HeldAnswers;
import io.tierflow.engine.query.Rejection;
import io.tierflow.engine.state.message.BufferedMessage;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.schema.BroadcastSignal;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Broadcasts a signal. The request is executed once before the barrier and once after it. */
final class SignalCommands {
  private final Execution execution;
  private final GatewayId gateway;
  private final Request request;
  private final GatewayCall call;
  private final HeldAnswers answers;

  SignalCommands(Execution execution, GatewayId gateway, Request request) {
    this.execution = execution;
    this.gateway = gateway;
    this.request = request;
    call = new GatewayCall(gateway, request.getCallId());
    answers = execution.getServices().holds().getAnswers();
  }

  /** Returns null if the request is executed again after the barrier. */
  @Nullable Response broadcastSignal(boolean hasPassedBarrier) throws Rejection {
    Signals signals = new Signals(execution);
    BroadcastSignal command = request.getBroadcastSignal();
    if (!hasPassedBarrier) {
      EngineHost.Task task =
          RequestExecutor.createTask(execution.getExecutor(), gateway, request, true, null);
      if (!signals.tryDelaySignal(
          new SignalBarrier.NamedSource(call, command.getName()),
          request.getSerializedSize(),
          task)) {
        throw new Rejection(
            Response.Status.OVERLOADED, "Too many signals wait for the other partitions");
      }
      List<HeldAnswers.Condition> conditions = List.of(createBarrierCondition());
      execution
          .getTransaction()
          .runAfterSuccess(
              () -> answers.addAnswer(call, Response.getDefaultInstance(), conditions));
      return null;
    }
    if (!PendingSignals.hasCapacity(signals.getChannel(command.getName()))) {
      throw new Rejection(
          Response.Status.OVERLOADED,
          PendingSignals.MAX_COUNT_PER_CHANNEL + " signals with this name are being delivered");
    }
    BufferedMessage signal =
        new BufferedMessage(execution.getTimeMillis(), 0, ByteString.EMPTY, command.getVariables());
    return Response.newBuilder()
        .setKey(signals.publishSignal(command.getName(), signal, 0))
        .build();
  }

  /** The execution after the barrier answers the call, also if it finds a stored response. */
  void endBarrierHold() {
    execution
        .getTransaction()
        .runAfterSuccess(() -> answers.discardAnswers(createBarrierCondition()));
  }

  private HeldAnswers.Condition createBarrierCondition() {
    return new HeldAnswers.BarrierPassed(Keys.createKey(request.getSlot(), 0), call);
  }
}
