package io.tierflow.loadtest.workload;

/** The service tasks of the benchmark processes. */
public enum JobType {
  PRINT_LABEL("print-label", -1),
  CUSTOMS_CHECK("customs-check", -2),
  SEND_INVOICE("send-invoice", -3),
  NOTIFY_CUSTOMER("notify-customer", 0);

  private final String typeName;
  private final int fixedTicket;

  JobType(String typeName, int fixedTicket) {
    this.typeName = typeName;
    this.fixedTicket = fixedTicket;
  }

  public String getTypeName() {
    return typeName;
  }

  /** Returns the id of the only job of this type in an instance. Not for notifications. */
  public JobId createJobId(int instance) {
    return new JobId(instance, fixedTicket);
  }

  static JobType findByTicket(int ticket) {
    for (JobType type : values()) {
      if (type.fixedTicket == ticket) {
        return type;
      }
    }
    return NOTIFY_CUSTOMER;
  }
}
