package io.tierflow.node.security;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.grpc.netty.GrpcSslContexts;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.tierflow.node.config.ConfigException;
import io.tierflow.node.config.NodeConfig;
import io.tierflow.node.config.Setting;
import io.tierflow.transport.TlsContexts;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The TLS contexts of all three ports and the tokens, from the files of a security directory. */
public record NodeSecurity(
    TlsContexts clusterContexts,
    SslContext grpcContext,
    SslContext httpContext,
    AccessServices accessServices,
    Instant certificateExpiry) {
  public static final String CA_FILE_NAME = "ca.crt";
  public static final String CERTIFICATE_FILE_NAME = "tls.crt";
  public static final String KEY_FILE_NAME = "tls.key";

  private static final Logger LOG = LoggerFactory.getLogger(NodeSecurity.class);
  private static final String CLUSTER_PROTOCOL = "TLSv1.3";

  /** Returns null for plaintext, which requires a loopback host or the setting insecure. */
  public static @Nullable NodeSecurity load(NodeConfig config) {
    boolean isInsecure = config.getBoolean(Setting.INSECURE);
    if (config.isSet(Setting.SECURITY_DIR)) {
      if (isInsecure) {
        throw config.createInvalidValue(Setting.INSECURE, "false, because security-dir is set");
      }
      Path directory = Path.of(config.getString(Setting.SECURITY_DIR));
      try {
        NodeSecurity security = readDirectory(directory, config);
        security.verifyHandshake(
            HostAndPort.fromString(config.getAdvertisedAddress(Setting.CLUSTER_PORT)).getHost());
        return security;
      } catch (IOException | CertificateException | IllegalArgumentException failure) {
        throw new ConfigException(
            "Cannot use the security-dir %s: %s. 'tierflow certificates' generates its files"
                .formatted(
                    directory, failure instanceof IOException ? failure : failure.getMessage()));
      }
    }
    for (Setting setting : List.of(Setting.OIDC_ISSUER, Setting.AUDIT_LOG)) {
      if (config.isSet(setting)) {
        throw config.createInvalidValue(setting, "empty, because security-dir is not set");
      }
    }
    if (!isLoopback(config)) {
      if (!isInsecure) {
        throw new ConfigException(
            "The host %s is not a loopback address. Set security-dir (see 'tierflow certificates --help'), or pass --insecure on a trusted network"
                .formatted(config.getString(Setting.HOST)));
      }
      LOG.warn("No TLS and no tokens: whoever reaches this node's ports controls the cluster");
    }
    return null;
  }

  public AccessControl getAccessControl() {
    return accessServices.getAccessControl();
  }

  public static X509Certificate readCertificate(Path file)
      throws IOException, CertificateException {
    try (InputStream input = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    }
  }

  /**
   * Runs an in-memory TLS handshake, so that startup fails if peers would reject the certificate.
   */
  private void verifyHandshake(String advertisedHost) {
    ByteBufAllocator allocator = ByteBufAllocator.DEFAULT;
    EmbeddedChannel server = new EmbeddedChannel(clusterContexts.server().newHandler(allocator));
    EmbeddedChannel client =
        new EmbeddedChannel(clusterContexts.client().newHandler(allocator, advertisedHost, 0));
    try {
      while (forwardBytes(client, server)) {
        forwardBytes(server, client);
      }
    } catch (DecoderException failure) {
      throw new IllegalArgumentException(
          "%s must be unexpired, match %s, come from %s and name the host %s (%s)"
              .formatted(
                  CERTIFICATE_FILE_NAME,
                  KEY_FILE_NAME,
                  CA_FILE_NAME,
                  advertisedHost,
                  Throwables.getRootCause(failure).getMessage()),
          failure);
    } finally {
      for (EmbeddedChannel channel : List.of(client, server)) {
        var _ = channel.close();
        channel.releaseOutbound();
      }
    }
  }

  private static boolean forwardBytes(EmbeddedChannel sender, EmbeddedChannel receiver) {
    Object[] buffers = sender.outboundMessages().toArray();
    sender.outboundMessages().clear();
    receiver.writeInbound(buffers);
    return buffers.length > 0;
  }

  private static NodeSecurity readDirectory(Path directory, NodeConfig config)
      throws IOException, CertificateException {
    File authority = directory.resolve(CA_FILE_NAME).toFile();
    File chain = directory.resolve(CERTIFICATE_FILE_NAME).toFile();
    File key = directory.resolve(KEY_FILE_NAME).toFile();
    X509Certificate certificate = readCertificate(chain.toPath());
    checkKeyType(certificate.getPublicKey());
    Tokens tokens = new Tokens(directory);
    return new NodeSecurity(
        new TlsContexts(
            SslContextBuilder.forServer(chain, key)
                .trustManager(authority)
                .clientAuth(ClientAuth.REQUIRE)
                .protocols(CLUSTER_PROTOCOL)
                .build(),
            SslContextBuilder.forClient()
                .keyManager(chain, key)
                .trustManager(authority)
                .endpointIdentificationAlgorithm("HTTPS")
                .protocols(CLUSTER_PROTOCOL)
                .build(),
            certificate,
            tokens.getTokens(Role.OPERATOR)),
        GrpcSslContexts.forServer(chain, key).build(),
        SslContextBuilder.forServer(chain, key).build(),
        new AccessServices(config, tokens),
        certificate.getNotAfter().toInstant());
  }

  /** The TLS library of the nodes, and of most gRPC clients, accepts no other signatures. */
  private static void checkKeyType(PublicKey key) {
    String type =
        key instanceof ECKey curveKey
            ? "P-" + curveKey.getParams().getCurve().getField().getFieldSize()
            : key.getAlgorithm();
    if (!List.of("RSA", "P-256", "P-384").contains(type)) {
      throw new IllegalArgumentException(
          "%s has a key of type %s, but must have one of type RSA, P-256 or P-384"
              .formatted(CERTIFICATE_FILE_NAME, type));
    }
  }

  @SuppressWarnings("AddressSelection") // The listeners bind to the first address too.
  private static boolean isLoopback(NodeConfig config) {
    try {
      return InetAddress.getByName(config.getString(Setting.HOST)).isLoopbackAddress();
    } catch (UnknownHostException failure) {
      throw config.createInvalidValue(Setting.HOST, "an address or a name of this machine");
    }
  }
}
