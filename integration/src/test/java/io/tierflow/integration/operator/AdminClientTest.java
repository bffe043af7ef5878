package io.tierflow.integration.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCalls;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.node.admin.AdminService;
import io.tierflow.protocol.schema.ClusterView;
import io.tierflow.protocol.schema.ControlResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs commands against servers that stop when an operation arrives, before they respond. */
@Tag("process")
class AdminClientTest {
  private final List<Server> servers = new CopyOnWriteArrayList<>();
  private final AtomicInteger operationCount = new AtomicInteger();

  /** A server responds to an operation, and stops at the next query instead. */
  private volatile boolean acceptsOperations;

  @AfterEach
  void stopServers() {
    servers.forEach(Server::shutdownNow);
  }

  @Test
  void sendsAnOperationOnceIfItsResponseIsLost() throws IOException {
    String addresses =
        "127.0.0.1:%d,127.0.0.1:%d".formatted(startServer("127.0.0.1"), startServer("127.0.0.1"));

    var result = TestCluster.runCommand("resize", "--partitions=2", "--address=" + addresses);

    assertThat(operationCount).hasValue(1);
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("the outcome is unknown");
  }

  @Test
  void reportsThatAnAcceptedOperationContinuesIfItsWaitLosesTheNode() throws IOException {
    acceptsOperations = true;
    String address = "--address=127.0.0.1:" + startServer("127.0.0.1", 7);

    var result = TestCluster.runCommand("resize", "--partitions=2", "--wait", address);

    assertThat(operationCount).hasValue(1);
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("The operation was accepted", "No node answered");
  }

  @Test
  void sendsAnOperationToAMemberInsteadOfANodeThatHasNotJoined() throws IOException {
    int memberPort = startServer("127.0.0.1", 7);
    String addresses = "127.0.0.1:%d,127.0.0.1:%d".formatted(startServer("127.0.0.1"), memberPort);

    TestCluster.runCommand("resize", "--partitions=2", "--address=" + addresses);

    assertThat(servers).extracting(Server::isShutdown).containsExactly(true, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsANodeThatIsCutOff(boolean hasControlQuorum) throws IOException {
    ClusterView.Builder view = ClusterView.newBuilder();
    view.getMetadataBuilder().setClusterId(7);
    for (int nodeId = 0; nodeId < 5; nodeId++) {
      view.getMetadataBuilder().addMembersBuilder().setNodeId(nodeId);
    }
    view.addNodesBuilder();
    int cutOffPort = startServer("127.0.0.1", view.clone());
    if (hasControlQuorum) {
      view.getControlStatusBuilder();
    } else {
      view.addNodesBuilder().setNodeId(1);
    }
    String addresses =
        "127.0.0.1:%d,127.0.0.1:%d".formatted(cutOffPort, startServer("127.0.0.1", view));

    TestCluster.runCommand("resize", "--partitions=2", "--address=" + addresses);

    assertThat(servers).extracting(Server::isShutdown).containsExactly(false, true);
  }

  @Test
  void confirmsTheDiskOfTheOnlyMemberThroughAForwardedPort() throws IOException {
    ClusterView.Builder view = ClusterView.newBuilder();
    view.getMetadataBuilder().setClusterId(7).addMembersBuilder();
    view.addNodesBuilder().setGrpcAddress("127.0.0.1:" + TestCluster.findFreeBasePort());
    String address = "--address=127.0.0.1:" + startServer("127.0.0.1", view);

    var result =
        TestCluster.runCommand("node", "confirm-disk", "--id=0", "--risk-data-loss", address);

    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
  }

  @Test
  void connectsToAnIpv6Address() throws IOException {
    assumeTrue(
        NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null,
        "IPv6 is disabled");

    var result = TestCluster.runCommand("status", "--address=[::1]:" + startServer("::1"));

    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    ClusterView.Builder view = ClusterView.newBuilder();
    view.getMetadataBuilder().setClusterId(7).addMembersBuilder();
    String address = "--address=[::1]:" + startServer("::1", view);
    result = TestCluster.runCommand("node", "confirm-disk", "--id=0", "--risk-data-loss", address);
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1:99999", "127.0.0.1", "::1:26500", "[::1", ":26500"})
  void namesAnInvalidAddress(String address) {
    var result = TestCluster.runCommand("status", "--address=" + address);

    assertThat(result.errorOutput()).startsWith("Error: --address must be").hasLineCount(1);
  }

  private int startServer(String host) throws IOException {
    return startServer(host, 0);
  }

  private int startServer(String host, long clusterId) throws IOException {
    ClusterView.Builder view = ClusterView.newBuilder();
    view.getMetadataBuilder().setClusterId(clusterId);
    view.addNodesBuilder();
    return startServer(host, view);
  }

  private int startServer(String host, ClusterView.Builder view) throws IOException {
    int serverIndex = servers.size();
    ServerServiceDefinition service =
        ServerServiceDefinition.builder(AdminService.SERVICE_NAME)
            .addMethod(
                AdminService.GET_CLUSTER_VIEW,
                ServerCalls.asyncUnaryCall((_, observer) -> {
                  if (acceptsOperations && operationCount.get() > 0) {
                    servers.get(serverIndex).shutdownNow();
                    return;
                  }
                  observer.onNext(view.build());
                  observer.onCompleted();
                }))
            .addMethod(
                AdminService.CONFIRM_DISK,
                ServerCalls.asyncUnaryCall((_, observer) -> {
                  observer.onNext(
                      ControlResponse.newBuilder().setStatus(ControlResponse.Status.OK).build());
                  observer.onCompleted();
                }))
            .addMethod(
                AdminService.SUBMIT_OPERATION,
                ServerCalls.asyncUnaryCall((_, observer) -> {
                  operationCount.incrementAndGet();
                  if (acceptsOperations) {
                    observer.onNext(
                        ControlResponse.newBuilder().setStatus(ControlResponse.Status.OK).build());
                    observer.onCompleted();
                  } else {
                    servers.get(serverIndex).shutdownNow();
                  }
                }))
            .build();
    servers.add(
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.ofLiteral(host), 0))
            .addService(service)
            .build()
            .start());
    return servers.getLast().getPort();
  }
}
