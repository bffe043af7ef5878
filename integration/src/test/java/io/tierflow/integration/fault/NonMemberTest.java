package io.tierflow.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.tierflow.integration.support.TestCluster;
import io.tierflow.node.security.NodeSecurity;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.protocol.schema.PublishMessage;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.RequestBatch;
import io.tierflow.protocol.schema.RequestId;
import io.tierflow.protocol.schema.Response;
import io.tierflow.runtime.Network;
import io.tierflow.transport.NettyEventLoop;
import io.tierflow.transport.NettyNetwork;
import io.tierflow.transport.TlsContexts;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A process that is no member has its own certificate of the cluster's CA, and no token. */
@Tag("process")
class NonMemberTest implements Network.Listener {
  private static final String HOST = "127.0.0.1";
  private static final int UNUSED_NODE_ID = 9;

  @TempDir Path directory;
  private final List<Response.Status> statuses = new CopyOnWriteArrayList<>();

  @Test
  void nodeExecutesNoCommandOfANonMember() throws Exception {
    Path keys = directory.resolve("keys");
    String hostsOption = "--hosts=" + HOST + ",localhost";
    assertThat(TestCluster.runCommand("certificates", "--dir=" + keys, hostsOption).exitCode())
        .isZero();
    Map<String, String> settings =
        Map.of("partitions", "1", "security-dir", keys.resolve("nodes/" + HOST).toString());
    TlsContexts tls = createTls(keys.resolve("nodes/localhost"));
    List<Throwable> failures = new CopyOnWriteArrayList<>();

    try (TestCluster cluster = new TestCluster(directory.resolve("cluster"), 1, settings);
        NettyEventLoop loop = new NettyEventLoop("non-member", failures::add);
        NettyNetwork network = new NettyNetwork(loop, UNUSED_NODE_ID, tls)) {
      network.bind(HOST, cluster.basePort + 92);
      network.start(this);
      network.setPeerAddress(0, HOST + ":" + (cluster.getGrpcPort(0) + 2));
      long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
      while (!statuses.contains(Response.Status.OK) && System.nanoTime() < deadlineNanos) {
        network.send(0, createPublication());
        Thread.sleep(100);
      }
    }

    assertThat(failures).isEmpty();
    assertThat(statuses)
        .as("statuses of the non-member's publication")
        .doesNotContain(Response.Status.OK);
  }

  @Override
  public void onMessage(int fromNodeId, Envelope envelope) {
    envelope
        .getResponses()
        .getResponsesList()
        .forEach(response -> statuses.add(response.getStatus()));
  }

  @Override
  public void onConnectionReset(int peerId) {}

  private static Envelope createPublication() {
    Request.Builder request =
        Request.newBuilder()
            .setCallId(1)
            .setSlot(Slots.getSlotOfCorrelationKey("key"))
            .setRequestId(RequestId.newBuilder().setHigh(1).setLow(1))
            .setIssuedAtMillis(System.currentTimeMillis())
            .setPublishMessage(
                PublishMessage.newBuilder().setName("scan").setCorrelationKey("key"));
    RequestBatch.Builder batch =
        RequestBatch.newBuilder()
            .setPartitionId(1)
            .setGatewayIncarnation(1)
            .addRequests(request)
            .addTimeoutsMillis(0);
    return Envelope.newBuilder().setRequests(batch).build();
  }

  private static TlsContexts createTls(Path nodeDirectory)
      throws IOException, CertificateException {
    File authority = nodeDirectory.resolve("ca.crt").toFile();
    File certificate = nodeDirectory.resolve("tls.crt").toFile();
    File key = nodeDirectory.resolve("tls.key").toFile();
    return new TlsContexts(
        SslContextBuilder.forServer(certificate, key)
            .trustManager(authority)
            .clientAuth(ClientAuth.REQUIRE)
            .build(),
        SslContextBuilder.forClient().keyManager(certificate, key).trustManager(authority).build(),
        NodeSecurity.readCertificate(certificate.toPath()),
        List.of());
  }
}
