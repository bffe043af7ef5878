package io.tierflow.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.Member;
import java.util.ArrayList;
import java.util.List;

/** The releases and feature levels in one view of a cluster. */
record UpgradeStatus(ClusterView view) {
  int getFeatureLevel() {
    return view.getMetadata().getFeatureLevel();
  }

  /** Returns the highest level that any member supports. */
  int getTargetLevel() {
    return view.getMetadata().getMembersList().stream()
        .mapToInt(member -> member.getFeatureLevels().getMax())
        .reduce(getFeatureLevel(), Math::max);
  }

  boolean isUpgradeInProgress() {
    return getTargetLevel() > getFeatureLevel();
  }

  /** Returns why the upgrade in progress cannot be finalized now. */
  List<String> findObstacles() {
    if (!isUpgradeInProgress()) {
      return List.of();
    }
    List<Member> members =
        view.getMetadata().getMembersList().stream().map(this::markSilentAsDown).toList();
    List<String> obstacles =
        new ArrayList<>(FeatureLevels.findObstacles(members, getTargetLevel()));
    if (!view.hasControlStatus()) {
      obstacles.add("the control group did not answer");
    }
    return obstacles;
  }

  ObjectNode renderJson() {
    ObjectNode root = JsonNodeFactory.instance.objectNode();
    List<String> obstacles = findObstacles();
    root.put("featureLevel", getFeatureLevel())
        .put("targetFeatureLevel", getTargetLevel())
        .put("canFinalize", isUpgradeInProgress() && obstacles.isEmpty());
    ArrayNode nodes = root.putArray("nodes");
    for (Member member : view.getMetadata().getMembersList()) {
      nodes
          .addObject()
          .put("id", member.getNodeId())
          .put("state", markSilentAsDown(member).getState().name())
          .put("zone", member.getZone())
          .put("release", member.getRelease())
          .put("minFeatureLevel", member.getFeatureLevels().getMin())
          .put("maxFeatureLevel", member.getFeatureLevels().getMax());
    }
    obstacles.forEach(root.putArray("obstacles")::add);
    return root;
  }

  /** The record shows a stop only after seconds, in which the node's release can change. */
  private Member markSilentAsDown(Member member) {
    return view.getNodesList().stream().anyMatch(node -> node.getNodeId() == member.getNodeId())
        ? member
        : member.toBuilder().setState(Member.State.DOWN).build();
  }
}
