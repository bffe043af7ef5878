package io.tierflow.node.security;

import io.grpc.netty.GrpcSslContexts;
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
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The TLS contexts of all three ports and the tokens, from the files of a security directory. */
public record NodeSecurity(
    TlsContexts clusterContexts,
    SslContext grpcContext,
    SslContext httpContext,
    AccessControl accessControl,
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
        return readDirectory(directory);
      } catch (IOException | GeneralSecurityException | IllegalArgumentException failure) {
        throw new ConfigException(
            "Cannot use the security-dir %s: %s. 'tierflow certificates' generates its files"
                .formatted(directory, failure));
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

  /** Returns the one or more certificates of a PEM file. */
  public static List<X509Certificate> readCertificates(Path file)
      throws IOException, CertificateException {
    try (InputStream input = Files.newInputStream(file)) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new CertificateException(file + " has no certificate");
      }
      return certificates;
    }
  }

  /** A node that its peers would reject fails at its start, where the cause is visible. */
  private static X509Certificate validateChain(Path directory)
      throws IOException, GeneralSecurityException {
    List<X509Certificate> chain = readCertificates(directory.resolve(CERTIFICATE_FILE_NAME));
    PKIXParameters parameters =
        new PKIXParameters(
            readCertificates(directory.resolve(CA_FILE_NAME)).stream()
                .map(authority -> new TrustAnchor(authority, null))
                .collect(Collectors.toSet()));
    parameters.setRevocationEnabled(false);
    try {
      CertPathValidator.getInstance("PKIX")
          .validate(CertificateFactory.getInstance("X.509").generateCertPath(chain), parameters);
    } catch (CertPathValidatorException failure) {
      throw new CertificateException(
          "%s has expired or was not issued by %s (%s)"
              .formatted(CERTIFICATE_FILE_NAME, CA_FILE_NAME, failure.getMessage()),
          failure);
    }
    return chain.getFirst();
  }

  private static NodeSecurity readDirectory(Path directory)
      throws IOException, GeneralSecurityException {
    File authority = directory.resolve(CA_FILE_NAME).toFile();
    File chain = directory.resolve(CERTIFICATE_FILE_NAME).toFile();
    File key = directory.resolve(KEY_FILE_NAME).toFile();
    X509Certificate certificate = validateChain(directory);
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
                .build()),
        GrpcSslContexts.forServer(chain, key).build(),
        SslContextBuilder.forServer(chain, key).build(),
        new AccessControl(new Tokens(directory)),
        certificate.getNotAfter().toInstant());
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
