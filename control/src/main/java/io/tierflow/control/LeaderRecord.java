package io.tierflow.control;

import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.GroupReport;

/** The rule by which a group's report changes the metadata. Every field only moves forward. */
final class LeaderRecord {
  private LeaderRecord() {}

  static Group mergeReport(Group group, int fromNodeId, GroupReport report) {
    Group.Builder merged = group.toBuilder();
    if (report.getTerm() > group.getLeaderTerm()) {
      merged.setLeaderTerm(report.getTerm()).setLeaderNodeId(fromNodeId);
    }
    if (report.getCommitted().getEpoch() > group.getCommitted().getEpoch()) {
      merged.setCommitted(report.getCommitted());
    }
    // A group that an operator has started again chooses its own epoch.
    if (merged.getCommitted().getEpoch() > group.getTarget().getEpoch()) {
      merged.setTarget(merged.getCommitted());
    }
    if (merged.getCommitted().getEpoch() >= group.getTarget().getEpoch()) {
      merged.clearSuperseded();
    }
    return merged
        .setDeploymentSequence(
            Math.max(group.getDeploymentSequence(), report.getDeploymentSequence()))
        .build();
  }
}
