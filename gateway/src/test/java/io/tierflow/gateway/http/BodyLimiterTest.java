package io.tierflow.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.LastHttpContent;
import io.tierflow.gateway.connections.BufferBudget;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BodyLimiterTest {
  private static final byte[] LARGE_PART = new byte[8 << 20];

  private long nowNanos;
  private final BufferBudget budget = new BufferBudget(() -> nowNanos);

  @Test
  void refusesLargeBodiesBeyondTheTotalUntilOthersHaveEnded() {
    List<EmbeddedChannel> channels =
        IntStream.range(0, 8).mapToObj(_ -> receivePart(LARGE_PART)).toList();
    EmbeddedChannel refused = receivePart(LARGE_PART);
    EmbeddedChannel small = receivePart(new byte[1_000]);

    assertThat(channels).allMatch(EmbeddedChannel::isOpen);
    assertThat(refused.isOpen()).isFalse();
    assertThat(refused.inboundMessages()).isEmpty();
    assertThat(refused.<FullHttpResponse>readOutbound().status().code()).isEqualTo(503);
    assertThat(small.inboundMessages()).hasSize(1);

    small.finishAndReleaseAll();
    channels.forEach(channel -> channel.writeInbound(LastHttpContent.EMPTY_LAST_CONTENT));
    assertThat(budget.getTotalBytes()).isZero();
    assertThat(receivePart(LARGE_PART).isOpen()).isTrue();
  }

  @Test
  void refusesSmallBodiesOnlyBeyondTwiceTheTotal() {
    byte[] smallPart = new byte[64 << 10];

    assertThat(IntStream.range(0, 2048).mapToObj(_ -> receivePart(smallPart)))
        .allMatch(EmbeddedChannel::isOpen);
    assertThat(receivePart(smallPart).isOpen()).isFalse();
  }

  @Test
  void abortsStalledBodiesOnlyWhenAnotherNeedsTheSpace() {
    List<EmbeddedChannel> stalled =
        IntStream.range(0, 8).mapToObj(_ -> receivePart(LARGE_PART)).toList();
    nowNanos += Duration.ofMinutes(1).toNanos();
    assertThat(receivePart(new byte[1_000]).isOpen()).isTrue();
    assertThat(stalled).allMatch(EmbeddedChannel::isOpen);

    assertThat(receivePart(LARGE_PART).isOpen()).isTrue();
    assertThat(stalled).filteredOn(EmbeddedChannel::isOpen).hasSize(2);
    assertThat(budget.getTotalBytes()).isEqualTo(3L * LARGE_PART.length + 1_000);
  }

  private EmbeddedChannel receivePart(byte[] part) {
    EmbeddedChannel channel = new EmbeddedChannel();
    HttpServer server =
        new HttpServer(
            channel.eventLoop(), null, List.of(), _ -> null, new BufferBudget(System::nanoTime));
    channel.pipeline().addLast(new BodyLimiter(budget, new HttpConnection(server, channel)));
    channel.writeInbound(new DefaultHttpContent(Unpooled.wrappedBuffer(part)));
    return channel;
  }
}
