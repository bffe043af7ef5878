package io.tierflow.loadtest.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The operations that fault scenarios need on a running cluster. Called from one thread. */
public interface ClusterUnderTest {
  /** Returns the gRPC address (HOST:PORT) of every member, running or not. */
  List<String> getAddresses();

  /**
   * Returns the output of {@code status --json}. Callers poll it to time a recovery, so it should
   * not wait for nodes that this object has stopped or paused.
   *
   * @throws IOException if no node answers
   */
  ClusterStatus readStatus() throws IOException, InterruptedException;

  /** Sends SIGKILL to all given nodes, then waits until their processes have exited. */
  void killNodes(List<Integer> nodeIds) throws IOException, InterruptedException;

  /** Sends SIGTERM and waits until the process has exited. */
  void terminateNode(int nodeId) throws IOException, InterruptedException;

  /** Sends SIGSTOP to all given nodes at once. */
  void pauseNodes(List<Integer> nodeIds) throws IOException, InterruptedException;

  default void pauseNode(int nodeId) throws IOException, InterruptedException {
    pauseNodes(List.of(nodeId));
  }

  /** Confines the process to half of its cores, until {@link #restoreCores}. */
  void halveCores(int nodeId) throws IOException, InterruptedException;

  /** Has no effect on a node that has all its cores. */
  void restoreCores(int nodeId) throws IOException, InterruptedException;

  /** Lets the process run for only 50 of every 350 ms, until {@link #resumeNode}. */
  void slowDownNode(int nodeId);

  /** Sends SIGCONT. */
  void resumeNode(int nodeId) throws IOException, InterruptedException;

  /** Launches the process of a stopped node, without waiting until it serves. */
  void startNode(int nodeId) throws IOException, InterruptedException;

  /** Empties the data directory of a stopped node. */
  void wipeDataDirectory(int nodeId) throws IOException;

  /** Copies the data directory of a stopped node, replacing any earlier copy. */
  void saveDataDirectory(int nodeId) throws IOException;

  /** Replaces the data directory of a stopped node with its saved copy. */
  void restoreDataDirectory(int nodeId) throws IOException;

  /** Requests a resize, and returns when the cluster has accepted the request. */
  void resizePartitions(int partitionCount) throws IOException, InterruptedException;

  /** Starts a new node, adds it to the cluster and returns its id. */
  int addNode() throws IOException, InterruptedException;

  /** Requests the removal of a stopped node, and returns when the cluster has accepted it. */
  void removeNode(int nodeId) throws IOException, InterruptedException;

  /** Returns the CPU time that the running node processes have used since they started. */
  Duration getCpuTime();
}
