package io.tierflow.gateway.shedding;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.PublishMessageRequest;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads what admission needs from the frames of a request. gRPC rejects malformed ones later. */
final class RequestFrames {
  static final long NO_TIMEOUT = Long.MAX_VALUE;

  private static final AsciiString TIMEOUT_HEADER = AsciiString.cached("grpc-timeout");

  /** A compression flag and a length precede each message. */
  private static final int MESSAGE_PREFIX_BYTES = 5;

  /** Clients write the name and the key first. */
  private static final int MAX_SEARCHED_BYTES = 1 << 10;

  private static final int CORRELATION_KEY_TAG =
      PublishMessageRequest.CORRELATIONKEY_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  private RequestFrames() {}

  /** Returns the whole response of a refused call. The description is not percent-encoded. */
  static Http2Headers createTrailers(Status refusal) {
    return ReadOnlyHttp2Headers.serverHeaders(
        false,
        AsciiString.of("200"),
        AsciiString.of("content-type"),
        AsciiString.of("application/grpc"),
        AsciiString.of("grpc-status"),
        AsciiString.of(Integer.toString(refusal.getCode().value())),
        AsciiString.of("grpc-message"),
        AsciiString.of(Objects.toString(refusal.getDescription(), "")));
  }

  static long parseTimeoutNanos(Http2Headers headers) {
    CharSequence text = headers.get(TIMEOUT_HEADER);
    if (text == null || text.length() < 2) {
      return NO_TIMEOUT;
    }
    long value;
    try {
      value = Long.parseUnsignedLong(text, 0, text.length() - 1, 10);
    } catch (NumberFormatException _) {
      return NO_TIMEOUT;
    }
    return switch (text.charAt(text.length() - 1)) {
      case 'n' -> value;
      case 'u' -> MICROSECONDS.toNanos(value);
      case 'm' -> MILLISECONDS.toNanos(value);
      case 'S' -> SECONDS.toNanos(value);
      case 'M' -> MINUTES.toNanos(value);
      case 'H' -> HOURS.toNanos(value);
      default -> NO_TIMEOUT;
    };
  }

  /** Returns the size of the request that starts in {@code data}, or 0 if that is too short. */
  static long getMessageBytes(ByteBuf data) {
    return data.readableBytes() < MESSAGE_PREFIX_BYTES
        ? 0
        : data.getUnsignedInt(data.readerIndex() + 1);
  }

  /** Returns null unless the first DATA frame of a publication shows its correlation key. */
  static @Nullable String findCorrelationKey(ByteBuf data) {
    int length = Math.min(data.readableBytes() - MESSAGE_PREFIX_BYTES, MAX_SEARCHED_BYTES);
    if (length <= 0 || data.getByte(data.readerIndex()) != 0) {
      return null;
    }
    CodedInputStream fields =
        CodedInputStream.newInstance(
            ByteBufUtil.getBytes(data, data.readerIndex() + MESSAGE_PREFIX_BYTES, length));
    try {
      for (int tag = fields.readTag(); tag != 0; tag = fields.readTag()) {
        if (tag == CORRELATION_KEY_TAG) {
          return fields.readString();
        }
        fields.skipField(tag);
      }
      return null;
    } catch (IOException _) {
      return null;
    }
  }
}
