package io.tierflow.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tierflow.protocol.schema.GroupReport;
import io.tierflow.raft.api.LeaderSession;

/** A partition leader that follows the orders in the metadata and reports like a real one. */
final class FakePartition implements LeaderSession.Listener {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(20);
  private static final long REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(1_000);

  private final TestNode node;
  private final PartitionLedger ledger;
  private final LeaderSession session;
  private GroupReport lastFacts = GroupReport.getDefaultInstance();
  private long sequence;
  private long nextReportNanos;
  private boolean ended;

  FakePartition(TestNode node, PartitionLedger ledger, LeaderSession session) {
    this.node = node;
    this.ledger = ledger;
    this.session = session;
    node.partitionById.put(session.getGroupId(), this);
    node.context.loop().execute(this::onTick);
  }

  @Override
  public void onProgress() {}

  @Override
  public void onSessionEnded(String reason) {
    ended = true;
    node.partitionById.remove(session.getGroupId());
    node.control.withdrawReport(session.getGroupId());
  }

  void advanceOrders() {
    int partitionId = session.getGroupId();
    GroupReport facts =
        ledger
            .advancePartition(partitionId, node.metadata)
            .setTerm(session.getTerm())
            .setCommitted(session.getCommittedAssignment())
            .build();
    long nowNanos = node.context.loop().getMonotonicNanos();
    if (!facts.equals(lastFacts) || nowNanos >= nextReportNanos) {
      lastFacts = facts;
      nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
      GroupReport report = ledger.addStatistics(facts.toBuilder().setSequence(++sequence)).build();
      session.confirmLeadership(() -> node.control.reportGroup(report));
    }
  }

  private void onTick() {
    if (!ended) {
      node.context.loop().schedule(TICK_NANOS, this::onTick);
      advanceOrders();
    }
  }
}
