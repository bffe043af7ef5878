package io.tierflow.raft.policy;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the heap of the entries and snapshot chunks that a node's replicas have received and not
 * stored yet, whatever the number of replicas. Each replica has an equal share of one budget, so
 * that none starves. What exceeds the shares is limited to a second budget by asking the leaders to
 * pause, and to a third one by dropping what was already in flight. Thread-safe. See
 * journal/replica-memory.md.
 */
public final class ReplicaMemory {
  private static final long DEFAULT_BUDGET_BYTES = 48 << 20;

  private final long budgetBytes;
  private final AtomicInteger accountCount = new AtomicInteger();

  /** The sum of what the accounts hold beyond their shares. Usually no thread writes it. */
  private final AtomicLong totalExcessBytes = new AtomicLong();

  public ReplicaMemory() {
    this(DEFAULT_BUDGET_BYTES);
  }

  public ReplicaMemory(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  public Account openAccount() {
    accountCount.incrementAndGet();
    return new Account();
  }

  /** The memory of one replica. Confined to its loop. */
  public final class Account {
    private long backlogBytes;
    private long excessBytes;
    private boolean hasRefusedInput;
    private boolean isClosed;

    private Account() {}

    public long getShareBytes() {
      return budgetBytes / Math.max(1, accountCount.get());
    }

    /** {@code sizeBytes} must become 0 without further input, or the limits could last for ever. */
    public void setBacklogBytes(long sizeBytes) {
      backlogBytes = isClosed ? 0 : sizeBytes;
      long updatedBytes = Math.max(0, backlogBytes - getShareBytes());
      if (updatedBytes != excessBytes) {
        totalExcessBytes.addAndGet(updatedBytes - excessBytes);
        excessBytes = updatedBytes;
      }
      hasRefusedInput &= totalExcessBytes.get() > budgetBytes;
    }

    /** Whether the leader should send no further entries. */
    public boolean isExhausted() {
      return (excessBytes > 0 || hasRefusedInput) && totalExcessBytes.get() > budgetBytes;
    }

    /** Returns false if a message with a payload of {@code sizeBytes} must be dropped. */
    public boolean admitInput(long sizeBytes) {
      boolean isAdmitted =
          sizeBytes == 0
              || totalExcessBytes.get() <= 2 * budgetBytes
              || backlogBytes + sizeBytes <= getShareBytes();
      hasRefusedInput |= !isAdmitted;
      return isAdmitted;
    }

    /** Idempotent. */
    public void close() {
      if (!isClosed) {
        isClosed = true;
        setBacklogBytes(0);
        accountCount.decrementAndGet();
      }
    }
  }
}
