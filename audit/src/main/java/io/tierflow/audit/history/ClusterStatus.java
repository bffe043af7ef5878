package io.tierflow.audit.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields of {@code GET /status} that the audit uses. */
public record ClusterStatus(
    @Nullable Control control,
    List<Node> nodes,
    List<Partition> partitions,
    List<JsonNode> operations,
    List<JsonNode> problems,
    @Nullable List<SlotOwner> slotMap,
    @Nullable List<SlotMove> slotMoves) {

  public ClusterStatus(
      @Nullable Control control,
      List<Node> nodes,
      List<Partition> partitions,
      List<JsonNode> operations,
      List<JsonNode> problems) {
    this(control, nodes, partitions, operations, problems, null, null);
  }

  /** The range excludes {@code end}. */
  public record SlotOwner(int start, int end, int partition) {}

  public record SlotMove(int start, int end, int source, int target) {}

  /**
   * The leader is absent or negative while none is known. The replicas are absent until the
   * answering node has received the cluster's metadata.
   */
  public record Control(@Nullable Integer leader, long term, @Nullable List<Integer> replicas) {}

  public record Node(int id, String state) {}

  public record Engine(int node, long term) {}

  public record Partition(
      int id,
      @Nullable Integer recordedLeader,
      long recordedTerm,
      List<Engine> engines,
      @Nullable List<Integer> replicas) {
    public Partition(
        int id, @Nullable Integer recordedLeader, long recordedTerm, List<Engine> engines) {
      this(id, recordedLeader, recordedTerm, engines, null);
    }

    /** Returns whether the recorded leader runs the only engine, in the recorded term. */
    public boolean matchesRecord() {
      return recordedLeader != null
          && engines.equals(List.of(new Engine(recordedLeader, recordedTerm)));
    }
  }

  /** Returns whether all nodes are up, and every partition's record matches its engine. */
  public boolean isHealthy() {
    return findControlLeader() >= 0
        && problems.isEmpty()
        && nodes.stream().allMatch(node -> node.state().equals("UP"))
        && partitions.stream().allMatch(Partition::matchesRecord);
  }

  /** Returns a copy without the problem that names the link between the two nodes. */
  public ClusterStatus omitLinkProblem(int firstNodeId, int secondNodeId) {
    String prefix =
        "The link between nodes %d and %d is cut"
            .formatted(Math.min(firstNodeId, secondNodeId), Math.max(firstNodeId, secondNodeId));
    return omitProblems(problem -> problem.startsWith(prefix));
  }

  public ClusterStatus omitDegradedNodes() {
    return omitProblems(problem -> problem.matches("Node \\d+ is degraded:.*"));
  }

  private ClusterStatus omitProblems(Predicate<String> condition) {
    List<JsonNode> otherProblems =
        problems.stream().filter(problem -> !condition.test(problem.asText())).toList();
    return new ClusterStatus(
        control, nodes, partitions, operations, otherProblems, slotMap, slotMoves);
  }

  /** Returns whether the cluster is healthy, and no operation is in progress. */
  public boolean isSettled() {
    return isHealthy() && operations.isEmpty();
  }

  public boolean areAllNodesUp() {
    return !nodes.isEmpty() && nodes.stream().allMatch(node -> node.state().equals("UP"));
  }

  /**
   * Returns whether the owner of {@code slot}, and both ends of its move, have a majority that is
   * able to vote. Without a known owner, that is required of all partitions.
   */
  public boolean hasHealthyMajorities(int slot) {
    Set<Integer> partitionIds = findPartitionIds(slot);
    return !partitions.isEmpty()
        && partitions.stream()
            .filter(partition -> partitionIds.isEmpty() || partitionIds.contains(partition.id()))
            .allMatch(this::hasHealthyMajority);
  }

  private Set<Integer> findPartitionIds(int slot) {
    Set<Integer> partitionIds = new HashSet<>();
    if (slotMap != null && slotMoves != null) {
      slotMap.stream()
          .filter(owner -> owner.start() <= slot && slot < owner.end())
          .forEach(owner -> partitionIds.add(owner.partition()));
      slotMoves.stream()
          .filter(move -> move.start() <= slot && slot < move.end())
          .forEach(move -> partitionIds.addAll(List.of(move.source(), move.target())));
    }
    return partitionIds;
  }

  /** Returns whether each group has a majority of its replicas on other nodes than these. */
  public boolean hasMajoritiesWithout(List<Integer> nodeIds) {
    return Stream.concat(
            Stream.ofNullable(control).map(Control::replicas),
            partitions.stream().map(Partition::replicas))
        .allMatch(replicas ->
            replicas != null
                && 2 * replicas.stream().filter(nodeIds::contains).count() < replicas.size());
  }

  /** A replica may await admission only while another one is down. */
  private boolean hasHealthyMajority(Partition partition) {
    List<Integer> replicas = partition.replicas() == null ? List.of() : partition.replicas();
    List<Integer> upIds =
        replicas.stream().filter(nodeId -> nodes.contains(new Node(nodeId, "UP"))).toList();
    long waitingCount =
        upIds.size() == replicas.size()
            ? 0
            : upIds.stream()
                .filter(nodeId ->
                    hasProblem(
                        "Partition "
                            + partition.id()
                            + ": the replica on node "
                            + nodeId
                            + " awaits admission"))
                .count();
    return upIds.size() - waitingCount > replicas.size() / 2;
  }

  /** The record is the answering node's own copy, whether or not the control group answered. */
  public boolean hasControlAnswered() {
    return findControlLeader() >= 0 && !hasProblem("The control group did not answer");
  }

  /** Returns whether the control group answered, or a majority of its voters is up and admitted. */
  public boolean hasControlQuorum() {
    List<Integer> replicas =
        control == null || control.replicas() == null ? List.of() : control.replicas();
    long voterCount = replicas.stream().filter(this::isAvailableControlVoter).count();
    return hasControlAnswered() || voterCount > replicas.size() / 2;
  }

  private boolean isAvailableControlVoter(int nodeId) {
    return nodes.contains(new Node(nodeId, "UP"))
        && !hasProblem("The control group: the replica on node " + nodeId + " ");
  }

  private boolean hasProblem(String prefix) {
    return problems.stream().anyMatch(problem -> problem.asText().startsWith(prefix));
  }

  /**
   * Returns whether this record has a higher term than {@code other} for a group that both list.
   */
  public boolean hasHigherTermThan(ClusterStatus other) {
    return getControlTerm() > other.getControlTerm()
        || partitions.stream()
            .anyMatch(own ->
                other.partitions.stream()
                    .anyMatch(partition ->
                        own.id() == partition.id()
                            && own.recordedTerm() > partition.recordedTerm()));
  }

  /** Returns the control group's recorded term, or 0. */
  public long getControlTerm() {
    return control == null ? 0 : control.term();
  }

  /** Returns the control leader's node id, or -1. */
  public int findControlLeader() {
    return control == null || control.leader() == null ? -1 : control.leader();
  }
}
