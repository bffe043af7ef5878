package io.tierflow.audit.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierflow.audit.history.HistoryFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs nodes with {@code tierflow node start} and its documented settings. Nodes advertise names,
 * and each node's JVM has a hosts file that resolves its peers' names to the {@link LinkProxy}.
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);
  private static final int ZONE_COUNT = 3;
  private static final String HOST = "127.0.0.1";
  private static final String DUPLICATE_HOST = "127.0.0.2";

  private final Path directory;
  private final int nodeCount;
  private final int basePort;
  private final @Nullable Path libfaketime;
  private final Map<String, String> settings;
  private final Path tokenDirectory;
  private boolean hasTokenDirectories;
  private boolean hasZones;
  private final LinkProxy links = new LinkProxy();

  /** By node id. Commands use that of node 0. */
  private final List<Path> launchers;

  /** By node id: the processes that should be running. */
  private final Map<Integer, Process> processes = new ConcurrentHashMap<>();

  /**
   * @param libfaketime without it, clock offsets have no effect
   * @param settings further settings of all nodes
   */
  public LocalCluster(
      Path launcher,
      Path directory,
      int nodeCount,
      int basePort,
      @Nullable Path libfaketime,
      Map<String, String> settings)
      throws IOException {
    launchers = new CopyOnWriteArrayList<>(Collections.nCopies(nodeCount, launcher));
    this.directory = Files.createDirectories(directory).toAbsolutePath();
    this.nodeCount = nodeCount;
    this.basePort = basePort;
    this.libfaketime = libfaketime;
    this.settings = settings;
    tokenDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "tierflow-audit-");
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      Files.createDirectories(getNodeFile(nodeId, ""));
      setClockOffset(nodeId, 0);
      List<String> hostLines = new ArrayList<>(List.of(HOST + " localhost"));
      for (int peerId = 0; peerId < nodeCount; peerId++) {
        hostLines.add(LinkProxy.getProxyHost(nodeId, peerId) + " " + getNodeName(peerId));
        links.openRoute(nodeId, peerId, getGrpcPort(peerId) + 2);
      }
      Files.write(getNodeFile(nodeId, "hosts"), hostLines);
    }
    // SIGTERM for the audit must not leave nodes behind.
    Runtime.getRuntime().addShutdownHook(new Thread(this::removeProcessesAndTokens));
  }

  public List<String> getAddresses() {
    return IntStream.range(0, nodeCount)
        .mapToObj(nodeId -> HOST + ":" + getGrpcPort(nodeId))
        .toList();
  }

  public String getDuplicateAddress() {
    return DUPLICATE_HOST + ":" + getGrpcPort(nodeCount);
  }

  LinkProxy getLinks() {
    return links;
  }

  /** Gives the nodes that start later three zones in turn. */
  public void useZones() {
    hasZones = true;
  }

  /** Returns the ids of the nodes in this node's zone. Without zones, that is only this node. */
  List<Integer> getZone(int nodeId) {
    return IntStream.range(0, nodeCount)
        .filter(id -> hasZones ? id % ZONE_COUNT == nodeId % ZONE_COUNT : id == nodeId)
        .boxed()
        .toList();
  }

  /** Applies to the next start of these nodes. */
  void setLauncher(List<Integer> nodeIds, Path launcher) {
    nodeIds.forEach(nodeId -> launchers.set(nodeId, launcher));
  }

  boolean hasProcess(int nodeId) {
    return processes.containsKey(nodeId);
  }

  /** Starts the nodes that are down, and returns at once. */
  public void startNodes() throws IOException {
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      if (!hasProcess(nodeId)) {
        startNode(nodeId);
      }
    }
  }

  /** Earlier releases lack the command and need none. Any other failure shows in the status. */
  public void initCluster() throws IOException, InterruptedException {
    runOperation("cluster", "init");
  }

  /** Runs a command against this cluster, and returns whether it succeeded. */
  public boolean runOperation(String... words) throws IOException, InterruptedException {
    return runCommand(prependLauncher(appendWord(words, getAddressOption())));
  }

  /** Returns the output of a command with {@code --json}, or nothing if the command fails. */
  Optional<JsonNode> runJsonCommand(String... words) throws IOException, InterruptedException {
    return runOfflineJsonCommand(appendWord(words, getAddressOption()));
  }

  /** The same for a command that calls no node. */
  Optional<JsonNode> runOfflineJsonCommand(String... words)
      throws IOException, InterruptedException {
    Process process = startProcess(appendWord(words, "--json"));
    if (!process.waitFor(COMMAND_TIMEOUT)) {
      process.destroyForcibly();
      throw new IOException(List.of(words) + " still ran after " + COMMAND_TIMEOUT);
    }
    return process.exitValue() == 0
        ? Optional.of(HistoryFiles.JSON.readTree(process.getInputStream()))
        : Optional.empty();
  }

  /** Starts a command against this cluster. The caller reads its standard output. */
  Process startCommand(String... words) throws IOException {
    return startProcess(appendWord(words, getAddressOption()));
  }

  private Process startProcess(String... words) throws IOException {
    ProcessBuilder command = createCommand(prependLauncher(words));
    // An export must not find the state file of an earlier audit with the same addresses.
    command.environment().put("XDG_STATE_HOME", directory.toString());
    return command
        .redirectErrorStream(false)
        .redirectError(appendToFile(directory.resolve("commands.log")))
        .start();
  }

  private String getAddressOption() {
    return "--address=" + String.join(",", getAddresses());
  }

  private static String[] appendWord(String[] words, String word) {
    return Stream.concat(Stream.of(words), Stream.of(word)).toArray(String[]::new);
  }

  private Object[] prependLauncher(String[] words) {
    return Stream.concat(Stream.of(launchers.getFirst()), Stream.of(words)).toArray();
  }

  void startNode(int nodeId) throws IOException {
    processes.put(
        nodeId,
        createNodeCommand(
                nodeId, getNodeName(nodeId), HOST, getGrpcPort(nodeId), getNodeFile(nodeId, "data"))
            .redirectOutput(appendToFile(getNodeFile(nodeId, "node.log")))
            .start());
  }

  /** Runs a second process on the saved disk, and returns whether it exited by itself in time. */
  boolean runDuplicate(int nodeId, boolean isAdvertisingOriginal, Duration timeout)
      throws IOException, InterruptedException {
    String advertisedHost = isAdvertisingOriginal ? getNodeName(nodeId) : DUPLICATE_HOST;
    Process duplicate =
        createNodeCommand(
                nodeId, advertisedHost, DUPLICATE_HOST, getGrpcPort(nodeCount), getSavedDisk())
            .redirectOutput(appendToFile(directory.resolve("duplicates.log")))
            .start();
    boolean hasExited = duplicate.waitFor(timeout);
    duplicate.destroyForcibly().waitFor();
    runFileCommand("rm", "-r", getSavedDisk());
    return hasExited;
  }

  private ProcessBuilder createNodeCommand(
      int nodeId, String advertisedHost, String host, int grpcPort, Path dataDirectory) {
    String members =
        IntStream.range(0, nodeCount)
            .mapToObj(id ->
                id
                    + "="
                    + (id == nodeId ? advertisedHost : getNodeName(id))
                    + ":"
                    + (getGrpcPort(id) + 2))
            .collect(Collectors.joining(","));
    // A paused process gets SIGHUP if its process group is orphaned, so each node has its own
    // session.
    ProcessBuilder command =
        createCommand(
            "setsid",
            launchers.get(nodeId),
            "node",
            "start",
            "--id=" + nodeId,
            "--data-dir=" + dataDirectory,
            "--host=" + host,
            "--advertised-host=" + advertisedHost,
            "--grpc-port=" + grpcPort,
            "--http-port=" + (grpcPort + 1),
            "--cluster-port=" + (getGrpcPort(nodeId) + 2),
            "--members=" + members);
    Map<String, String> environment = command.environment();
    if (hasTokenDirectories) {
      environment.put("TIERFLOW_NODE_TOKEN_DIR", getTokenDirectory(nodeId).toString());
    }
    if (hasZones) {
      environment.put("TIERFLOW_NODE_ZONE", "zone-" + nodeId % ZONE_COUNT);
    }
    settings.forEach((name, value) ->
        environment.put("TIERFLOW_NODE_" + name.replace('-', '_').toUpperCase(Locale.ROOT), value));
    // Later options override earlier ones, so the caller's come last.
    environment.put(
        "TIERFLOW_JAVA_OPTIONS",
        "-Djdk.net.hosts.file=%s -XX:ActiveProcessorCount=%d %s"
            .formatted(
                getNodeFile(nodeId, "hosts"),
                Math.max(2, Runtime.getRuntime().availableProcessors() / nodeCount),
                environment.getOrDefault("TIERFLOW_JAVA_OPTIONS", "")));
    if (libfaketime != null) {
      environment.put("LD_PRELOAD", libfaketime.toString());
      environment.put("FAKETIME_TIMESTAMP_FILE", getNodeFile(nodeId, "clock-offset").toString());
      environment.put("FAKETIME_CACHE_DURATION", "1");
      environment.put("FAKETIME_DONT_FAKE_MONOTONIC", "1");
      environment.put("FAKETIME_FORCE_MONOTONIC_FIX", "0");
      environment.put("NO_FAKE_STAT", "1");
    }
    return command;
  }

  void setClockOffset(int nodeId, int offsetSeconds) throws IOException {
    Path newFile =
        Files.writeString(
            getNodeFile(nodeId, "clock-offset.new"), "%+d%n".formatted(offsetSeconds));
    Files.move(newFile, getNodeFile(nodeId, "clock-offset"), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Returns whether the cluster accepted the request. */
  boolean requestResize(String option) throws IOException, InterruptedException {
    return runOperation("resize", option);
  }

  void checkNodesRun() throws IOException {
    for (Map.Entry<Integer, Process> entry : processes.entrySet()) {
      if (!entry.getValue().isAlive()) {
        throw new IOException(
            "Node "
                + entry.getKey()
                + " exited by itself with code "
                + entry.getValue().exitValue());
      }
    }
  }

  /** Signals all of the nodes with one command. For KILL and TERM, waits until they have exited. */
  void signalNodes(String signal, List<Integer> nodeIds) throws IOException, InterruptedException {
    checkNodesRun();
    List<Process> targets = nodeIds.stream().map(processes::get).toList();
    runCommand(
        "sh",
        "-c",
        "kill -"
            + signal
            + " "
            + targets.stream()
                .map(process -> String.valueOf(process.pid()))
                .collect(Collectors.joining(" ")));
    if (signal.equals("KILL") || signal.equals("TERM")) {
      for (Process process : targets) {
        if (!process.waitFor(EXIT_TIMEOUT)) {
          throw new IOException(
              "Nodes " + nodeIds + " still run " + EXIT_TIMEOUT + " after SIG" + signal);
        }
      }
      nodeIds.forEach(processes::remove);
    }
  }

  /** Copies the data of a paused node, which gives the image that a crash would leave. */
  void saveDisk(int nodeId) throws IOException, InterruptedException {
    signalNodes("STOP", List.of(nodeId));
    Thread.sleep(200);
    runFileCommand("cp", "-a", getNodeFile(nodeId, "data"), getSavedDisk());
    signalNodes("CONT", List.of(nodeId));
  }

  void restoreDisk(int nodeId) throws IOException, InterruptedException {
    wipeDisk(nodeId);
    Files.move(getSavedDisk(), getNodeFile(nodeId, "data"));
  }

  void wipeDisk(int nodeId) throws IOException, InterruptedException {
    runFileCommand("rm", "-r", getNodeFile(nodeId, "data"));
  }

  /**
   * Lets {@link #deleteToken} work for nodes that start later. Release 0.3.0 refuses the setting.
   */
  public void useTokenDirectories() {
    hasTokenDirectories = true;
  }

  /** Has the effect that a reboot has on the node's admission. */
  void deleteToken(int nodeId) throws IOException, InterruptedException {
    runFileCommand("rm", "-r", getTokenDirectory(nodeId));
  }

  private Path getTokenDirectory(int nodeId) {
    return tokenDirectory.resolve(getNodeName(nodeId));
  }

  private static String getNodeName(int nodeId) {
    return "node-" + nodeId;
  }

  private int getGrpcPort(int nodeId) {
    return basePort + 10 * nodeId;
  }

  private Path getNodeFile(int nodeId, String name) {
    return directory.resolve(getNodeName(nodeId)).resolve(name);
  }

  private Path getSavedDisk() {
    return directory.resolve("saved-data");
  }

  private void runFileCommand(Object... words) throws IOException, InterruptedException {
    if (!runCommand(words)) {
      throw new IOException("Command failed: " + List.of(words));
    }
  }

  private boolean runCommand(Object... words) throws IOException, InterruptedException {
    Process process =
        createCommand(words)
            .redirectOutput(appendToFile(directory.resolve("commands.log")))
            .start();
    if (!process.waitFor(COMMAND_TIMEOUT)) {
      process.destroyForcibly();
      return false;
    }
    return process.exitValue() == 0;
  }

  private static ProcessBuilder createCommand(Object... words) {
    return new ProcessBuilder(Stream.of(words).map(String::valueOf).toList())
        .redirectErrorStream(true);
  }

  private static ProcessBuilder.Redirect appendToFile(Path file) {
    return ProcessBuilder.Redirect.appendTo(file.toFile());
  }

  private void removeProcessesAndTokens() {
    List<ProcessHandle> descendants = ProcessHandle.current().descendants().toList();
    descendants.forEach(ProcessHandle::destroyForcibly);
    descendants.forEach(process -> process.onExit().join());
    try {
      createCommand("rm", "-rf", tokenDirectory).start().onExit().join();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void close() throws IOException {
    removeProcessesAndTokens();
    links.close();
  }
}
