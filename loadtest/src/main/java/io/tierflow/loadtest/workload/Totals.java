package io.tierflow.loadtest.workload;

/** The variables in which an instance accumulates its messages and job completions. */
public record Totals(
    long count, long checksum, long customsCount, long customsChecksum, long receiptSum) {
  public static final Totals ZERO = new Totals(0, 0, 0, 0, 0);
  private static final long MODULUS = 1_000_000_007;

  /** Mirrors the output mappings of the message's catch event and of the job that it forks. */
  public Totals addMessage(Message message) {
    long receipts = receiptSum + (message.notifies() ? message.getTriggeredJob().getReceipt() : 0);
    long value = message.value();
    return switch (message.stream()) {
      case TRACKING ->
          new Totals(
              count + 1,
              (checksum * 31 + value) % MODULUS,
              customsCount,
              customsChecksum,
              receipts);
      case CUSTOMS ->
          new Totals(
              count,
              checksum,
              customsCount + 1,
              (customsChecksum * 31 + value) % MODULUS,
              receipts);
      case DEPOT ->
          new Totals(
              count + 1, (checksum + value) % MODULUS, customsCount, customsChecksum, receipts);
    };
  }
}
