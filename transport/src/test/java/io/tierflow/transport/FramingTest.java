package io.tierflow.transport;

import static io.tierflow.transport.Envelopes.HEARTBEAT;
import static io.tierflow.transport.Envelopes.createEnvelope;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FramingTest {
  private static final Handshake HANDSHAKE =
      new Handshake(1, 2, 3, PeerAddress.parseAddress("[::1]:4"));

  private final SplittableRandom random = new SplittableRandom(1);
  private final SendQueue queue = new SendQueue();
  private final ByteBuf stream = Unpooled.buffer();

  @Test
  void decodesEnvelopesOfAnySizeFromAnySplit() {
    List<Object> expected = new ArrayList<>(List.of(HANDSHAKE));
    HANDSHAKE.writeFrame(stream);
    for (int number = 0; number < 80; number++) {
      int payloadBytes =
          number < 30
              ? FrameType.MAX_PAYLOAD_BYTES - number
              : random.nextInt(1 << random.nextInt(22));
      Envelope envelope = createEnvelope(number, payloadBytes);
      expected.add(envelope);
      queue.offerEnvelope(envelope);
    }
    encodeAllFrames();
    assertThat(decodeStream(stream).equals(expected)).isTrue();
  }

  @Test
  void heartbeatOvertakesPartlySentEnvelope() {
    Envelope large = createEnvelope(1, 2 << 20);
    HANDSHAKE.writeFrame(stream);
    queue.offerEnvelope(large);
    encodeFrames();
    queue.offerEnvelope(HEARTBEAT);
    encodeAllFrames();
    assertThat(decodeStream(stream).equals(List.of(HANDSHAKE, HEARTBEAT, large))).isTrue();
  }

  @Test
  void restartedEnvelopeReplacesItsEarlierFragments() {
    Envelope large = createEnvelope(1, 2 << 20);
    HANDSHAKE.writeFrame(stream);
    queue.offerEnvelope(large);
    encodeFrames();
    queue.restartFragments();
    encodeAllFrames();
    assertThat(decodeStream(stream).equals(List.of(HANDSHAKE, large))).isTrue();
  }

  @Test
  void fullQueueAcceptsOnlyHeartbeatsUntilItDrains() {
    Envelope envelope = createEnvelope(1, 1 << 20);
    for (int i = 0; i < SendQueue.MAX_QUEUED_BYTES >> 20; i++) {
      assertThat(queue.offerEnvelope(envelope)).isTrue();
    }
    assertThat(queue.offerEnvelope(envelope)).isFalse();
    assertThat(queue.offerEnvelope(HEARTBEAT)).isTrue();
    encodeAllFrames();
    assertThat(queue.offerEnvelope(envelope)).isTrue();
  }

  @Test
  void rejectsOversizedAndPrematureFramesByTheirHeader() {
    FrameType.HANDSHAKE.writeHeader(stream, Handshake.MAX_BYTES + 1);
    assertThatThrownBy(() -> decodeStream(stream)).hasMessageContaining("above the limit");
    FrameType.ENVELOPE.writeHeader(stream.clear(), 1);
    assertThatThrownBy(() -> decodeStream(stream)).hasMessageContaining("precedes the handshake");
    HANDSHAKE.writeFrame(stream.clear());
    queue.offerEnvelope(createEnvelope(1, Limits.MAX_ENVELOPE_BYTES));
    encodeAllFrames();
    assertThatThrownBy(() -> decodeStream(stream)).hasMessageContaining("above the limit");
  }

  @Test
  void acceptsOnlyAnOverlappingRangeOfWireVersions() {
    HANDSHAKE.writeFrame(stream);
    assertThat(decodeStream(stream.copy().setInt(12, 9))).containsExactly(HANDSHAKE);
    assertThatThrownBy(() -> decodeStream(stream.copy().setInt(8, 8).setInt(12, 9)))
        .hasMessageContaining("wire versions 8 to 9");
    assertThatThrownBy(() -> decodeStream(stream.copy().setInt(8, 1)))
        .hasMessageContaining("wire versions 1 to 1");
    assertThatThrownBy(() -> decodeStream(stream.copy().setInt(8, 3).setInt(12, 3)))
        .hasMessageContaining("wire versions 3 to 3");
  }

  /** Any other throwable than a DecoderException, such as an OutOfMemoryError, fails the test. */
  @Test
  void fuzzedStreamIsDecodedOrRejected() {
    HANDSHAKE.writeFrame(stream);
    for (int number = 0; number < 8; number++) {
      queue.offerEnvelope(createEnvelope(number, 4 * number));
    }
    encodeAllFrames();
    int rejectedCount = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      ByteBuf fuzzed = stream.copy();
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        fuzzed.setByte(
            random.nextInt(fuzzed.readableBytes()), random.nextInt(random.nextBoolean() ? 6 : 256));
      }
      try {
        assertThat(decodeStream(fuzzed))
            .hasSizeLessThan(stream.readableBytes() / FrameType.HEADER_BYTES);
      } catch (DecoderException e) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isBetween(2000, 19_000);
  }

  private void encodeFrames() {
    ByteBuf frames = queue.encodeFrames(ByteBufAllocator.DEFAULT, 100_000);
    stream.writeBytes(frames);
    frames.release();
  }

  private void encodeAllFrames() {
    while (!queue.isEmpty()) {
      encodeFrames();
    }
  }

  private List<Object> decodeStream(ByteBuf bytes) {
    EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder());
    try {
      while (bytes.isReadable()) {
        int length = Math.min(bytes.readableBytes(), 1 + random.nextInt(1 << random.nextInt(17)));
        channel.writeInbound(Unpooled.copiedBuffer(bytes.readSlice(length)));
      }
      return List.copyOf(channel.inboundMessages());
    } finally {
      channel.finishAndReleaseAll();
    }
  }
}
