package io.tierflow.loadtest.client;

import io.grpc.Metadata;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** How a client verifies the nodes and identifies itself. A token is never sent without TLS. */
public final class Credentials {
  public static final Credentials PLAINTEXT = new Credentials(null, null, null);

  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  private final @Nullable SslContext sslContext;
  private final @Nullable SslContext httpSslContext;
  private final @Nullable String authorization;

  private Credentials(
      @Nullable SslContext sslContext,
      @Nullable SslContext httpSslContext,
      @Nullable String authorization) {
    this.httpSslContext = httpSslContext;
    this.sslContext = sslContext;
    this.authorization = authorization;
  }

  /**
   * Either file turns TLS on.
   *
   * @param caFile null for the JVM's trust store
   * @param tokenFile its first line is the token
   */
  public static Credentials readFiles(@Nullable Path caFile, @Nullable Path tokenFile)
      throws IOException {
    if (caFile == null && tokenFile == null) {
      return PLAINTEXT;
    }
    try {
      File trusted = caFile == null ? null : caFile.toFile();
      return new Credentials(
          GrpcSslContexts.forClient().trustManager(trusted).build(),
          SslContextBuilder.forClient().trustManager(trusted).build(),
          tokenFile == null ? null : "Bearer " + readToken(tokenFile));
    } catch (IllegalArgumentException failure) {
      throw new IOException("--ca-file " + caFile + " must be a readable PEM certificate", failure);
    }
  }

  public NettyChannelBuilder configureChannel(NettyChannelBuilder builder) {
    if (authorization != null) {
      Metadata headers = new Metadata();
      headers.put(AUTHORIZATION, authorization);
      builder.intercept(MetadataUtils.newAttachHeadersInterceptor(headers));
    }
    return sslContext == null ? builder.usePlaintext() : builder.sslContext(sslContext);
  }

  /** Adds TLS to a new HTTP/1.1 connection to {@code address}, unless this is plaintext. */
  void addTlsHandler(Channel channel, InetSocketAddress address) {
    if (httpSslContext != null) {
      channel
          .pipeline()
          .addFirst(
              httpSslContext.newHandler(
                  channel.alloc(), address.getHostString(), address.getPort()));
    }
  }

  void addToken(HttpHeaders headers) {
    if (authorization != null) {
      headers.set(HttpHeaderNames.AUTHORIZATION, authorization);
    }
  }

  private static String readToken(Path file) throws IOException {
    String token =
        Files.isReadable(file)
            ? Files.readString(file, StandardCharsets.ISO_8859_1).lines().findFirst().orElse("")
            : "";
    if (!token.strip().matches("[!-~]+")) {
      throw new IOException(
          "--token-file " + file + " must be a readable file whose first line is a token");
    }
    return token.strip();
  }
}
