package io.tierflow.transport;

import static io.tierflow.transport.Envelopes.HEARTBEAT;
import static io.tierflow.transport.Envelopes.createEnvelope;
import static io.tierflow.transport.TestNode.takeEvent;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.Envelope;
import io.tierflow.transport.TestNode.Received;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(40)
class NettyNetworkTest {
  private static final int MANY_ATTEMPTS = 1000;
  private static final int FEW_ATTEMPTS = 25;

  private final List<TestNode> nodes = new ArrayList<>();
  private final TestNode first = startNode(1, 0, null);
  private final TestNode second = startNode(2, 0, null);

  @AfterEach
  void closeNodes() {
    nodes.forEach(TestNode::close);
  }

  @Test
  void deliversInOrderAndRepliesWithoutConfiguredAddress() throws Exception {
    first.network.setPeerAddress(2, "localhost:" + second.port);
    List<Envelope> envelopes = new ArrayList<>();
    for (int number = 0; number < 3000; number++) {
      envelopes.add(
          createEnvelope(number, number == 1000 ? Limits.MAX_ENVELOPE_BYTES - 100 : number));
    }
    envelopes.forEach(envelope -> first.network.send(2, envelope));
    for (Envelope envelope : envelopes) {
      assertThat(takeEvent(second.messages).equals(new Received(1, envelope))).isTrue();
    }
    second.network.send(1, HEARTBEAT);
    assertThat(takeEvent(first.messages)).isEqualTo(new Received(2, HEARTBEAT));
    first.network.send(1, HEARTBEAT);
    assertThat(takeEvent(first.messages)).isEqualTo(new Received(1, HEARTBEAT));
  }

  @Test
  void aConnectionHasAHighDescriptorUntilItIsClosed() throws Exception {
    Set<String> earlier = listHighDescriptors();
    first.addPeer(second);
    first.network.send(2, HEARTBEAT);
    takeEvent(second.messages);

    assertThat(listHighDescriptors()).hasSize(earlier.size() + 2);

    nodes.remove(first);
    first.close();
    assertThat(takeEvent(second.resets)).isOne();
    assertThat(listHighDescriptors()).isSubsetOf(earlier);
  }

  private static Set<String> listHighDescriptors() throws IOException {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors
          .map(path -> path.getFileName().toString())
          .filter(name -> Integer.parseInt(name) >= HighDescriptors.FIRST_DESCRIPTOR)
          .collect(Collectors.toSet());
    }
  }

  @Test
  void simultaneousDialLosesNothingAndResetsNothing() throws Exception {
    first.addPeer(second);
    second.addPeer(first);
    List<Envelope> expected = new ArrayList<>();
    for (int number = 0; number < 50; number++) {
      expected.add(createEnvelope(number, 10));
      first.network.send(2, expected.getLast());
      second.network.send(1, expected.getLast());
    }
    for (TestNode node : nodes) {
      List<Envelope> received = new ArrayList<>();
      while (received.size() < expected.size()) {
        received.add(takeEvent(node.messages).envelope());
      }
      assertThat(received).containsExactlyInAnyOrderElementsOf(expected);
      assertThat(node.resets).isEmpty();
    }
  }

  @Test
  void reportsResetAndReconnectsToRestartedPeer() throws Exception {
    first.addPeer(second);
    assertThat(first.sendUntilReceived(2, second, MANY_ATTEMPTS)).isTrue();
    second.close();
    assertThat(takeEvent(first.resets)).isEqualTo(2);
    first.network.send(2, HEARTBEAT);
    assertThat(first.sendUntilReceived(2, startNode(2, second.port, null), MANY_ATTEMPTS)).isTrue();
  }

  @Test
  void rejectsOtherClusterOnOpenAndNewConnections() throws Exception {
    first.addPeer(second);
    first.network.setClusterId(7);
    first.network.send(2, HEARTBEAT);
    takeEvent(second.messages);
    second.network.setClusterId(8);
    assertThat(takeEvent(first.resets)).isEqualTo(2);
    assertThat(first.sendUntilReceived(2, second, FEW_ATTEMPTS)).isFalse();
  }

  @Test
  void rejectsUnexpectedNodeId() throws Exception {
    first.network.setPeerAddress(3, second.network.getAdvertisedAddress());
    assertThat(first.sendUntilReceived(3, second, FEW_ATTEMPTS)).isFalse();
    assertThat(second.resets).isEmpty();
  }

  @Test
  void malformedFrameClosesOnlyItsConnection() throws Exception {
    first.addPeer(second);
    first.network.send(2, HEARTBEAT);
    takeEvent(second.messages);
    try (Socket socket = connectAsNode(9, second)) {
      socket.getOutputStream().write(new byte[] {2, 0, 0, 0});
      takeEvent(second.messages);
      socket.getOutputStream().write(new byte[] {2, 0, 0, 1, -1});
      socket.getInputStream().readAllBytes();
    }
    assertThat(takeEvent(second.resets)).isEqualTo(9);
    first.network.send(2, HEARTBEAT);
    assertThat(takeEvent(second.messages).fromNodeId()).isEqualTo(1);
    assertThat(first.resets).isEmpty();
  }

  @Test
  void closesConnectionWhosePeerAcceptsNoData() throws Exception {
    assumeTrue(Epoll.isAvailable());
    try (Socket socket = connectAsNode(9, first)) {
      socket.getOutputStream().write(new byte[] {2, 0, 0, 0});
      takeEvent(first.messages);
      first.network.send(9, createEnvelope(1, 30 << 20));
      assertThat(takeEvent(first.resets)).isEqualTo(9);
    }
  }

  @Test
  void listenerExceptionIsFatal() throws Exception {
    second.listenerFailure = new IllegalStateException("broken invariant");
    first.addPeer(second);
    first.network.send(2, HEARTBEAT);
    assertThat(takeEvent(second.failures)).isSameAs(second.listenerFailure);
  }

  @Test
  void namesAddressInUse() {
    assertThatThrownBy(() -> new NettyNetwork(first.loop, 3, null).bind("127.0.0.1", second.port))
        .hasMessageContaining("127.0.0.1:" + second.port)
        .hasMessageContaining("in use");
  }

  @Test
  void mutualTlsAdmitsOnlyTrustedCertificates() throws Exception {
    X509Bundle authority = createAuthority();
    TestNode server = startNode(3, 0, createTls(authority, authority));
    for (TestNode client :
        List.of(first, startNode(4, 0, createTls(createAuthority(), authority)))) {
      client.addPeer(server);
      assertThat(client.sendUntilReceived(3, server, FEW_ATTEMPTS)).isFalse();
    }
    TestNode trusted = startNode(5, 0, createTls(authority, authority));
    trusted.addPeer(server);
    Envelope envelope = createEnvelope(1, 3 << 20);
    trusted.network.send(3, envelope);
    assertThat(takeEvent(server.messages).equals(new Received(5, envelope))).isTrue();
  }

  @Test
  void callerAtAnUnknownAddressNeedsACommonOperatorToken() throws Exception {
    X509Bundle authority = createAuthority();
    TestNode server = startNode(3, 0, createTls(authority, authority));
    TlsContexts withToken = createTls(authority, authority, List.of("previous", "operator"));
    TlsContexts withoutToken = createTls(authority, authority, List.of("other"));
    TlsContexts withCopiedProof =
        new TlsContexts(
            withoutToken.server(),
            withoutToken.client(),
            withToken.certificate(),
            withToken.operatorTokens());
    // Before it has joined a cluster, a node also accepts a member at another address.
    server.addPeer(first);

    for (TestNode caller :
        List.of(
            startNode(4, 0, withoutToken),
            startNode(5, 0, withCopiedProof),
            startNode(first.nodeId, 0, withoutToken))) {
      caller.addPeer(server);
      assertThat(caller.sendUntilReceived(3, server, FEW_ATTEMPTS)).isFalse();
    }
    TestNode joining = startNode(6, 0, withToken);
    joining.addPeer(server);
    joining.network.send(3, HEARTBEAT);

    assertThat(takeEvent(server.messages)).isEqualTo(new Received(6, HEARTBEAT));
  }

  @Test
  void memberAtItsRecordedAddressNeedsNoOperatorToken() throws Exception {
    X509Bundle authority = createAuthority();
    TestNode server = startNode(3, 0, createTls(authority, authority, List.of()));
    TestNode member = startNode(4, 0, createTls(authority, authority, List.of()));
    server.addPeer(member);
    member.addPeer(server);

    member.network.send(3, HEARTBEAT);

    assertThat(takeEvent(server.messages)).isEqualTo(new Received(4, HEARTBEAT));
  }

  @Test
  void otherCertificateOfTheAuthorityCannotActAsAMember() throws Exception {
    X509Bundle authority = createAuthority();
    TlsContexts memberTls = createTls(authority, authority);
    TestNode server = startNode(3, 0, createTls(authority, authority));
    TestNode member = startNode(4, 0, memberTls);
    server.addPeer(member);
    server.network.setClusterId(1);

    try (Socket socket = connectWithTls(createTls(authority, authority), member, server)) {
      assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
          .contains("another process answers");
    }
    assertThat(server.messages).isEmpty();
    try (Socket _ = connectWithTls(memberTls, member, server)) {
      assertThat(takeEvent(server.messages)).isEqualTo(new Received(4, HEARTBEAT));
    }
  }

  @Test
  void nameReachesTheOnlyOneOfItsAddressesThatListens() throws Exception {
    TestNode server = startNode(3, 0, null);
    server.network.resolver =
        _ ->
            new InetAddress[] {
              InetAddress.ofLiteral("127.0.0.2"), InetAddress.ofLiteral("127.0.0.1")
            };
    first.network.resolver = server.network.resolver;
    first.network.setPeerAddress(3, "server:" + server.port);

    first.network.send(3, HEARTBEAT);

    assertThat(takeEvent(server.messages)).isEqualTo(new Received(first.nodeId, HEARTBEAT));
  }

  /** Sends the handshake and identity of {@code member}, and a heartbeat. */
  private static Socket connectWithTls(TlsContexts tls, TestNode member, TestNode target)
      throws IOException {
    ByteBuf frames = Unpooled.buffer();
    member.network.createHandshake(target.nodeId).writeFrame(frames);
    member.network.incarnations.createIdentity(false).writeFrame(frames);
    FrameType.ENVELOPE.writeHeader(frames, HEARTBEAT.getSerializedSize());
    frames.writeBytes(HEARTBEAT.toByteArray());
    Socket socket =
        ((JdkSslContext) tls.client())
            .context()
            .getSocketFactory()
            .createSocket("127.0.0.1", target.port);
    socket.setSoTimeout(20_000);
    socket.getOutputStream().write(ByteBufUtil.getBytes(frames));
    return socket;
  }

  private static X509Bundle createAuthority() throws Exception {
    return new CertificateBuilder()
        .subject("CN=authority")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private static TlsContexts createTls(X509Bundle issuer, X509Bundle trusted) throws Exception {
    return createTls(issuer, trusted, List.of("operator"));
  }

  private static TlsContexts createTls(X509Bundle issuer, X509Bundle trusted, List<String> tokens)
      throws Exception {
    X509Bundle node =
        new CertificateBuilder()
            .subject("CN=node")
            .addSanIpAddress("127.0.0.1")
            .buildIssuedBy(issuer);
    return new TlsContexts(
        SslContextBuilder.forServer(node.toKeyManagerFactory())
            .trustManager(trusted.getCertificate())
            .clientAuth(ClientAuth.REQUIRE)
            .build(),
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .keyManager(node.toKeyManagerFactory())
            .trustManager(trusted.getCertificate())
            .build(),
        node.getCertificate(),
        tokens.stream().map(ByteString::copyFromUtf8).toList());
  }

  /** The socket presents the identity of a real node, which answers the verification. */
  private Socket connectAsNode(int nodeId, TestNode target) throws IOException {
    TestNode sender = startNode(nodeId, 0, null);
    ByteBuf handshake = Unpooled.buffer();
    sender.network.createHandshake(target.nodeId).writeFrame(handshake);
    sender.network.incarnations.createIdentity(false).writeFrame(handshake);
    Socket socket = new Socket("127.0.0.1", target.port);
    socket.setSoTimeout(20_000);
    socket.getOutputStream().write(ByteBufUtil.getBytes(handshake));
    return socket;
  }

  private TestNode startNode(int nodeId, int port, TlsContexts tls) {
    nodes.add(new TestNode(nodeId, port, tls));
    return nodes.getLast();
  }
}
