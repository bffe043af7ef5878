package io.tierflow.loadtest.workload;

/**
 * One message of an instance.
 *
 * @param position its index among the instance's regular messages, or a negative closing position
 * @param value what it adds to the checksum of its stream
 */
public record Message(int instance, int position, Stream stream, int value, boolean notifies) {
  /** The position of the message that closes the customs stream. */
  public static final int CLOSE_CUSTOMS = -2;

  /** The position of an instance's last message, which triggers {@code send-invoice}. */
  public static final int CLOSE = -1;

  /** A message name with its correlation key. */
  public enum Stream {
    TRACKING("tracking"),
    CUSTOMS("customs"),
    DEPOT("depot");

    final String messageName;

    Stream(String messageName) {
      this.messageName = messageName;
    }
  }

  /** Returns the variable on which the process branches: -1 closes, 0 waits, more notifies. */
  int getAction() {
    if (position < 0) {
      return -1;
    }
    return notifies ? position + 1 : 0;
  }

  public boolean triggersJob() {
    return notifies || position == CLOSE;
  }

  /** Returns the job that this message triggers, if {@link #triggersJob()}. */
  public JobId getTriggeredJob() {
    return notifies ? new JobId(instance, getAction()) : JobType.SEND_INVOICE.createJobId(instance);
  }
}
