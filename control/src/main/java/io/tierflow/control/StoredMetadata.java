package io.tierflow.control;

import io.tierflow.control.state.Groups;
import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.runtime.FileStore;
import java.util.List;
import java.util.Optional;

/** What a node's copy of the metadata tells before the node starts. */
public final class StoredMetadata {
  private StoredMetadata() {}

  /**
   * Returns the groups whose only voter is on {@code nodeId}, or nothing if the copy is absent or
   * damaged. Blocks.
   */
  public static Optional<List<Integer>> findSoleGroupIds(FileStore files, int nodeId) {
    return Optional.ofNullable(new MetadataFiles(files).loadContents().snapshot())
        .map(metadata -> listSoleGroupIds(metadata, nodeId));
  }

  public static List<Integer> listSoleGroupIds(Metadata metadata, int nodeId) {
    return metadata.getGroupsList().stream()
        .filter(group -> !group.getRetired() && isSoleVoter(group, nodeId))
        .map(Group::getGroupId)
        .toList();
  }

  private static boolean isSoleVoter(Group group, int nodeId) {
    return Groups.getNodeIds(
            group.getCommitted().getEpoch() == 0 ? group.getInitial() : group.getCommitted())
        .equals(List.of(nodeId));
  }
}
