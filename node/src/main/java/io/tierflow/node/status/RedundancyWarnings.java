package io.tierflow.node.status;

import io.tierflow.control.state.Groups;
import io.tierflow.control.state.Zones;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import java.util.ArrayList;
import java.util.List;

/** Describes lost redundancy of a cluster whose groups may all be complete. */
final class RedundancyWarnings {
  private RedundancyWarnings() {}

  static List<String> findWarnings(Metadata metadata) {
    List<String> warnings = new ArrayList<>();
    Zones.findDependentGroupIds(metadata)
        .forEach((zone, groupIds) ->
            warnings.add(
                "The loss of zone '%s' would stop groups %s, which have no majority outside of it. Start or add nodes in other zones"
                    .formatted(zone, groupIds)));
    for (Member member : metadata.getMembersList()) {
      if (member.getState() == Member.State.DOWN
          && member.getDiskId() != 0
          && metadata.getGroupsList().stream()
              .noneMatch(group -> Groups.isHostedBy(group, member.getNodeId()))) {
        warnings.add(
            "Node %d is down, and has no replicas left. Start it, or run 'tierflow node remove --id %<d'"
                .formatted(member.getNodeId()));
      }
    }
    return warnings;
  }
}
