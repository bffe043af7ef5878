package io.tierflow.audit.checker;

import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import java.util.List;

/** Checks the one job of an instance of stock.bpmn. Its workers fail and abandon no job. */
record StockWorkerChecks(CaseHistory history, HealthTimeline health, Report report) {
  private static final long DEFAULT_JOB_TIMEOUT_MICROS = 300_000_000;
  private static final long MAX_WAIT_MICROS = 30_000_000;

  /**
   * A node that has just failed is still shown as up, and one that has just returned may not be.
   */
  private static final long MARGIN_MICROS = 5_000_000;

  void checkJob() {
    List<Event> creations = history.getEvents(Kind.CREATE_STOCK);
    List<Event> deliveries = history.getEvents(Kind.DELIVERY);
    long sentMicros = creations.getFirst().getStartMicros();
    for (int index = 0; index < deliveries.size(); index++) {
      Event delivery = deliveries.get(index);
      report.addCheck(
          Promise.STOCK_JOB_ONCE,
          delivery.getEndMicros() - sentMicros >= index * DEFAULT_JOB_TIMEOUT_MICROS,
          "run " + (index + 1) + " of the job",
          delivery);
    }
    CaseHistory.filterEvents(creations, CaseHistory::isAcknowledged).stream()
        .findFirst()
        .ifPresent(creation -> {
          long dueMicros = creation.getEndMicros() + MAX_WAIT_MICROS;
          boolean hasArrived = CaseHistory.isAcknowledgedBefore(deliveries, dueMicros);
          report.addCount("default workers' jobs that took over 30 s", hasArrived ? 0 : 1);
          report.addCheck(
              Promise.STOCK_JOB_ARRIVES,
              hasArrived || !health.wereAllNodesUp(sentMicros - MARGIN_MICROS, dueMicros),
              "no worker got the job",
              creation);
        });
  }
}
