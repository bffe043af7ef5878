package io.tierflow.raft.host;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.Assignment;
import io.tierflow.protocol.schema.Group;
import io.tierflow.raft.api.LeaderSession;
import io.tierflow.raft.store.StoreRecords;
import io.tierflow.runtime.KeyValue;
import java.util.ArrayList;
import java.util.List;

/** The metadata, the client and the checker of one group. */
final class TestGroup {
  final int groupId;
  final SafetyChecker checker = new SafetyChecker();

  /** Every version of the metadata, the newest last. */
  final List<Group> versions = new ArrayList<>();

  private long nextKey;
  private long acknowledgedCount;

  TestGroup(int groupId, List<TestNode> nodes) {
    this.groupId = groupId;
    Assignment initial =
        Assignment.newBuilder()
            .setEpoch(1)
            .addAllReplicas(nodes.stream().map(node -> node.createReplicaId(1)).toList())
            .build();
    versions.add(
        Group.newBuilder()
            .setGroupId(groupId)
            .setInitial(initial)
            .setTarget(initial)
            .setCommitted(initial)
            .build());
  }

  Group getMetadata() {
    return versions.getLast();
  }

  long getAcknowledgedCount() {
    return acknowledgedCount;
  }

  /** A node keeps its identity only if the previous target has it on the same disk. */
  void setTarget(List<TestNode> nodes) {
    Assignment previous = getMetadata().getTarget();
    Assignment.Builder target = Assignment.newBuilder().setEpoch(previous.getEpoch() + 1);
    for (TestNode node : nodes) {
      target.addReplicas(
          previous.getReplicasList().stream()
              .filter(id -> id.equals(node.createReplicaId(id.getEpoch())))
              .findAny()
              .orElse(node.createReplicaId(target.getEpoch())));
    }
    versions.add(getMetadata().toBuilder().setTarget(target).build());
  }

  /** Makes the initial voters, with their identities, the target of the next epoch. */
  void restoreInitialTarget() {
    long epoch = getMetadata().getTarget().getEpoch() + 1;
    Assignment.Builder target = getMetadata().getInitial().toBuilder().setEpoch(epoch);
    versions.add(getMetadata().toBuilder().setTarget(target).build());
  }

  void recordCommitted(Assignment committed) {
    if (committed.getEpoch() > getMetadata().getCommitted().getEpoch()) {
      versions.add(getMetadata().toBuilder().setCommitted(committed).build());
    }
  }

  void retireGroup() {
    versions.add(getMetadata().toBuilder().setRetired(true).build());
  }

  /** Writes a new key, and overwrites a shared one so that the order of entries matters. */
  void proposeWrite(LeaderSession session, int valueBytes) {
    ByteString key = ByteString.copyFromUtf8("key-" + nextKey++);
    long index =
        session.proposeEntry(
            StoreRecords.createPutBatch(
                List.of(
                    new KeyValue(key, ByteString.copyFrom(new byte[valueBytes])),
                    new KeyValue(ByteString.copyFromUtf8("last"), key))));
    session.confirmLeadership(() -> {
      acknowledgedCount++;
      checker.recordAcknowledgement(session.getTerm(), index, key);
    });
  }

  /** A confirmed read must see every write that was acknowledged before it began. */
  void startRead(LeaderSession session) {
    long expectedIndex = checker.getAcknowledgedIndex();
    session.confirmLeadership(() -> {
      if (session.getCommitIndex() < expectedIndex) {
        throw new AssertionError(
            "A read at index " + session.getCommitIndex() + " missed index " + expectedIndex);
      }
    });
  }
}
