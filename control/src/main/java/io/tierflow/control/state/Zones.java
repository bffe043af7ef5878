package io.tierflow.control.state;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.Metadata;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** Which groups survive the loss of any one zone. A member without a zone fails alone. */
public final class Zones {
  private Zones() {}

  /**
   * Whether {@code replicaCount} of {@code candidates} can hold a group, such that a majority is
   * outside of each zone.
   */
  public static boolean canSpreadReplicas(Collection<Member> candidates, int replicaCount) {
    long excessCount =
        countByZone(candidates).values().stream()
            .mapToLong(count -> Math.max(0, count - getMaxCountPerZone(replicaCount)))
            .sum();
    return candidates.size() - excessCount >= replicaCount;
  }

  /** Whether the group on {@code hosts} has a majority outside of each zone. */
  public static boolean isSpread(Collection<Member> hosts) {
    return canSpreadReplicas(hosts, hosts.size());
  }

  /**
   * Returns, for each zone, the live groups that have no majority outside of it. A cluster in one
   * zone has none, since it is not meant to survive that zone's loss.
   */
  public static SortedMap<String, List<Integer>> findDependentGroupIds(Metadata metadata) {
    SortedMap<String, List<Integer>> groupIdsByZone = new TreeMap<>();
    if (countByZone(metadata.getMembersList()).size() < 2) {
      return groupIdsByZone;
    }
    Map<Integer, Member> memberById =
        metadata.getMembersList().stream().collect(toMap(Member::getNodeId, member -> member));
    for (Group group : metadata.getGroupsList()) {
      List<Member> hosts =
          Groups.getNodeIds(group.getCommitted()).stream()
              .map(memberById::get)
              .filter(Objects::nonNull)
              .toList();
      countByZone(hosts)
          .forEach((zone, count) -> {
            if (!group.getRetired() && count > getMaxCountPerZone(hosts.size())) {
              groupIdsByZone.computeIfAbsent(zone, _ -> new ArrayList<>()).add(group.getGroupId());
            }
          });
    }
    return groupIdsByZone;
  }

  private static int getMaxCountPerZone(int replicaCount) {
    return (replicaCount - 1) / 2;
  }

  private static Map<String, Long> countByZone(Collection<Member> members) {
    return members.stream()
        .map(Member::getZone)
        .filter(zone -> !zone.isEmpty())
        .collect(groupingBy(zone -> zone, counting()));
  }
}
