package io.tierflow.loadtest.client;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.util.RawValue;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.grpc.Status;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Publishes to one gateway over a pool of HTTP/1.1 connections. Belongs to its event loop. */
public final class RestPublisher {
  private static final int MAX_CONNECTION_COUNT = 256;
  private static final int MAX_RESPONSE_BYTES = 65_536;
  private static final AttributeKey<Consumer<Status>> CALLBACK =
      AttributeKey.valueOf(RestPublisher.class, "callback");

  private final InetSocketAddress address;
  private final Credentials credentials;
  private final EventLoop loop;
  private final long timeoutMs;
  private final FixedChannelPool pool;

  public RestPublisher(GatewayConnection connection, int portOffset) {
    InetSocketAddress grpcAddress = connection.directory.getAddress(connection.homeGateway);
    address = new InetSocketAddress(grpcAddress.getAddress(), grpcAddress.getPort() + portOffset);
    credentials = connection.directory.credentials;
    loop = connection.loop;
    timeoutMs = connection.directory.retryPolicy.attemptTimeout().toMillis();
    pool =
        new FixedChannelPool(
            new Bootstrap().group(loop).channel(EpollSocketChannel.class).remoteAddress(address),
            new AbstractChannelPoolHandler() {
              @Override
              public void channelCreated(Channel channel) {
                credentials.addTlsHandler(channel, address);
                channel
                    .pipeline()
                    .addLast(
                        new HttpClientCodec(),
                        new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                        new ResponseHandler());
              }
            },
            MAX_CONNECTION_COUNT);
  }

  /** {@code callback} gets OK, ALREADY_EXISTS, or UNKNOWN with a description of the failure. */
  public void publishMessage(PublishMessageRequest message, Consumer<Status> callback) {
    var acquisition = pool.acquire();
    var _ =
        acquisition.addListener(_ -> {
          if (acquisition.isSuccess()) {
            sendRequest(acquisition.getNow(), message, callback);
          } else {
            callback.accept(Status.UNKNOWN.withDescription("REST: " + acquisition.cause()));
          }
        });
  }

  private void sendRequest(
      Channel channel, PublishMessageRequest message, Consumer<Status> callback) {
    String json =
        JsonNodeFactory.instance
            .objectNode()
            .put("name", message.getName())
            .put("correlationKey", message.getCorrelationKey())
            .put("messageId", message.getMessageId())
            .put("timeToLive", message.getTimeToLive())
            .putRawValue("variables", new RawValue(message.getVariables()))
            .toString();
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.POST,
            "/v2/messages/publication",
            ByteBufUtil.writeUtf8(channel.alloc(), json));
    request
        .headers()
        .set(HttpHeaderNames.HOST, address.getHostString() + ":" + address.getPort())
        .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, request.content().readableBytes());
    credentials.addToken(request.headers());
    Future<?> timeout =
        loop.schedule(
            () -> {
              var _ = channel.close();
            },
            timeoutMs,
            TimeUnit.MILLISECONDS);
    channel
        .attr(CALLBACK)
        .set(status -> {
          timeout.cancel(false);
          var _ = pool.release(channel);
          callback.accept(status);
        });
    var _ = channel.writeAndFlush(request).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  private static final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      Consumer<Status> callback = context.channel().attr(CALLBACK).getAndSet(null);
      if (!HttpUtil.isKeepAlive(response)) {
        var _ = context.close();
      }
      callback.accept(
          switch (response.status().code()) {
            case 200 -> Status.OK;
            case 409 -> Status.ALREADY_EXISTS;
            default -> Status.UNKNOWN.withDescription("REST: " + response.status());
          });
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      Consumer<Status> callback = context.channel().attr(CALLBACK).getAndSet(null);
      if (callback != null) {
        callback.accept(Status.UNKNOWN.withDescription("REST: no response on the connection"));
      }
    }
  }
}
