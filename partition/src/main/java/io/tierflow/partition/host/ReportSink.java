package io.tierflow.partition.host;

import io.tierflow.protocol.schema.GroupReport;

/** Carries the reports of this node's partition leaders to the control tier. */
public interface ReportSink {
  /** Replaces the group's previous report. */
  void reportGroup(GroupReport report);

  /** This node no longer leads the group. */
  void withdrawReport(int groupId);
}
