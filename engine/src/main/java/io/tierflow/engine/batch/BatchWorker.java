package io.tierflow.engine.batch;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.execution.TransactionExecutor;
import io.tierflow.engine.schema.BatchMessage;
import io.tierflow.engine.schema.SlotCommand;
import io.tierflow.protocol.Batches;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.BatchMode;
import io.tierflow.protocol.schema.SlotRange;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Carries out the orders of the {@link BatchCoordinator} in one partition. It stores nothing. */
public final class BatchWorker {
  /** Without orders, nobody could suspend the batch. */
  private static final long SESSION_TIMEOUT_MILLIS = 10_000;

  private final TransactionExecutor executor;
  private final EngineHost host;
  private final BatchPacer pacer;
  private final Map<Long, Session> sessionsByBatchKey = new LinkedHashMap<>();

  private static final class Session {
    /** 0 matches no order. */
    long token;

    long contactMillis;
    @Nullable BatchOperation operation;
    @Nullable SlotPass pass;

    /**
     * The feature level at which {@code operation} was refused, or 0. It waits for a higher one.
     */
    int refusedLevel;

    void closePass() {
      if (pass != null) {
        pass.releaseSlots(Slots.createRange(0, Slots.COUNT));
        pass = null;
      }
    }
  }

  public BatchWorker(TransactionExecutor executor) {
    this.executor = executor;
    this.host = executor.services().host();
    this.pacer = new BatchPacer();
  }

  /** The report leaves after the commit of all items that it counts. */
  public void executeOrder(BatchMessage message, Transaction transaction) {
    long newToken = transaction.generateKey();
    int level = transaction.getFeatureLevel();
    // A coordinator of version 0.4.0 orders any batch, and cannot be told to suspend it.
    boolean isRefused =
        message.getOrder().hasCreation()
            && StoredBatch.findRefusal(transaction, message.getOrder().getCreation()).isPresent();
    // A failure within the transaction fails only this order. One after it would stop the node.
    BatchOperation operation =
        message.getOrder().hasCreation()
            ? SharedOperations.getOperation(message.getBatchKey(), message.getOrder().getCreation())
            : null;
    transaction.runAfterSuccess(() -> {
      Session session =
          sessionsByBatchKey.computeIfAbsent(message.getBatchKey(), _ -> new Session());
      session.contactMillis = host.getMonotonicMillis();
      boolean isCurrent = session.token != 0 && session.token == message.getToken();
      BatchMessage.Report.Builder report =
          isCurrent
              ? obeyOrder(session, message, operation, level, isRefused)
              : BatchMessage.Report.newBuilder();
      if (isCurrent || session.token == 0) {
        session.token = newToken;
      }
      BatchMessage.Builder answer =
          message.toBuilder()
              .setToken(session.token)
              .setReport(report.setNeedsCreation(session.operation == null));
      host.sendSlotCommand(
          Batches.HOME_SLOT, SlotCommand.newBuilder().setBatch(answer).build().toByteString());
    });
  }

  public void onTick() {
    if (sessionsByBatchKey.isEmpty()) {
      return;
    }
    long oldestMillis = host.getMonotonicMillis() - SESSION_TIMEOUT_MILLIS;
    sessionsByBatchKey.values().stream()
        .filter(session -> session.contactMillis < oldestMillis)
        .forEach(Session::closePass);
    sessionsByBatchKey.values().removeIf(session -> session.contactMillis < oldestMillis);
    pacer.onTick(host.getRequestDelayMillis(), executor.services().outbox().getLongestWaitMillis());
  }

  /** An order that was made before may be older than what another owner did in these slots. */
  public void acquireSlots() {
    sessionsByBatchKey.values().forEach(session -> session.token = 0);
  }

  public void releaseSlots(SlotRange slots) {
    for (Session session : sessionsByBatchKey.values()) {
      if (session.pass != null) {
        session.pass.releaseSlots(slots);
      }
    }
  }

  private BatchMessage.Report.Builder obeyOrder(
      Session session,
      BatchMessage message,
      @Nullable BatchOperation operation,
      int level,
      boolean isRefused) {
    BatchMessage.Order order = message.getOrder();
    if (order.getMode() != BatchMode.RUN) {
      session.operation = null;
    } else if (operation != null && session.operation == null) {
      session.operation = operation;
      session.refusedLevel = isRefused ? level : 0;
    }
    if (session.pass != null && session.pass.getMode() != order.getMode()) {
      session.closePass();
    }
    if (session.pass == null) {
      session.pass = new SlotPass(executor, pacer, message.getBatchKey(), order.getMode());
    }
    long runningCount =
        sessionsByBatchKey.values().stream().filter(other -> other.operation != null).count();
    BatchMessage.Report.Builder report =
        session.pass.assignSlots(
            BatchKeys.parseSlots(order.getSlots()),
            level > session.refusedLevel ? session.operation : null,
            (int) runningCount);
    // The session outlasts its batch, and any number of batches can end within its timeout.
    if (session.pass.tryReleaseOperation()) {
      session.operation = null;
    }
    return report;
  }
}
