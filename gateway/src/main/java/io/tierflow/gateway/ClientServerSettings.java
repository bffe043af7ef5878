package io.tierflow.gateway;

import io.grpc.ServerServiceDefinition;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.handler.ssl.SslContext;
import io.tierflow.gateway.connections.GrpcAuthorizer;
import io.tierflow.gateway.http.HttpFilter;
import io.tierflow.gateway.http.HttpRoute;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The listeners of a {@link ClientServer}, and what the node adds to them.
 *
 * @param grpcPort 0 for any free port
 * @param httpPort 0 for any free port
 * @param ioLoops the loops that both listeners share. The server shuts them down when it stops.
 * @param grpcSslContext must offer h2 by ALPN; null for plaintext
 * @param httpSslContext must not offer h2; null for plaintext
 * @param grpcServices run on the I/O threads, so they must not block. They get no metadata.
 * @param grpcAuthorizer applies to all services
 * @param httpRoutes are matched in order, after the routes of REST v2
 */
public record ClientServerSettings(
    String bindHost,
    int grpcPort,
    int httpPort,
    EventLoopGroup ioLoops,
    @Nullable SslContext grpcSslContext,
    @Nullable SslContext httpSslContext,
    List<ServerServiceDefinition> grpcServices,
    GrpcAuthorizer grpcAuthorizer,
    List<HttpRoute> httpRoutes,
    HttpFilter httpFilter) {

  /** Returns settings with one I/O thread, no TLS and no additions. */
  public static ClientServerSettings createPlaintext(String bindHost, int grpcPort, int httpPort) {
    return new ClientServerSettings(
        bindHost,
        grpcPort,
        httpPort,
        new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory()),
        null,
        null,
        List.of(),
        GrpcAuthorizer.ALLOW_ALL,
        List.of(),
        call -> null);
  }
}
