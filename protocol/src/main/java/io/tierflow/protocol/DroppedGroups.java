package io.tierflow.protocol;

import io.tierflow.protocol.schema.Group;
import io.tierflow.protocol.schema.Metadata;
import java.util.BitSet;

/**
 * The retired groups whose records have left the metadata. The record with the highest id always
 * stays, so each absent id below it is retired, and an id above it may belong to a newer version.
 */
public final class DroppedGroups {
  private DroppedGroups() {}

  public static BitSet findIds(Metadata metadata) {
    BitSet ids = new BitSet();
    int nextId = 0;
    for (Group group : metadata.getGroupsList()) {
      ids.set(nextId, group.getGroupId());
      nextId = group.getGroupId() + 1;
    }
    return ids;
  }

  public static Group createRecord(int groupId) {
    return Group.newBuilder().setGroupId(groupId).setRetired(true).build();
  }
}
