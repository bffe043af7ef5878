package io.tierflow.gateway.grpc.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import io.grpc.Status;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.util.Objects;

/** The headers of gRPC's protocol over HTTP/2. */
final class GrpcHeaders {
  static final long NO_TIMEOUT = Long.MAX_VALUE;

  private static final AsciiString CONTENT_TYPE = AsciiString.cached("application/grpc");
  private static final AsciiString TIMEOUT = AsciiString.cached("grpc-timeout");
  private static final AsciiString ENCODING = AsciiString.cached("grpc-encoding");
  private static final String GZIP = "gzip";

  /** Its HTTP status is not 200, which a client of another protocol would take for a success. */
  private static final Status NOT_GRPC =
      Status.INTERNAL.withDescription(
          "This port serves only POST requests with the content type " + CONTENT_TYPE);

  /** Clients accept 8 KiB of headers, and percent-encoding can triple a description. */
  private static final int MAX_DESCRIPTION_BYTES = 2000;

  private static final Escaper DESCRIPTION_ESCAPER =
      new PercentEscaper(" !\"#$&'()*+,-./:;<=>?@[\\]^_`{|}", false);

  private GrpcHeaders() {}

  /** Returns OK, or why a request with {@code headers} is not a call that the server can read. */
  static Status checkRequest(Http2Headers headers) {
    if (!HttpMethod.POST.asciiName().contentEquals(headers.method())
        || !AsciiString.regionMatchesAscii(
            headers.get(HttpHeaderNames.CONTENT_TYPE, AsciiString.EMPTY_STRING),
            true,
            0,
            CONTENT_TYPE,
            0,
            CONTENT_TYPE.length())) {
      return NOT_GRPC;
    }
    CharSequence encoding = headers.get(ENCODING);
    return encoding == null || isGzip(headers) || "identity".contentEquals(encoding)
        ? Status.OK
        : Status.UNIMPLEMENTED.withDescription("The only supported grpc-encoding is " + GZIP);
  }

  static boolean isGzip(Http2Headers headers) {
    return headers.contains(ENCODING, GZIP);
  }

  static long parseTimeoutNanos(Http2Headers headers) {
    CharSequence text = headers.get(TIMEOUT);
    if (text == null || text.length() < 2) {
      return NO_TIMEOUT;
    }
    long value;
    try {
      value = Math.max(0, Long.parseLong(text, 0, text.length() - 1, 10));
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

  static Http2Headers createResponseHeaders() {
    return new DefaultHttp2Headers(false)
        .status(HttpResponseStatus.OK.codeAsText())
        .add(HttpHeaderNames.CONTENT_TYPE, CONTENT_TYPE);
  }

  /** A response without messages has its headers and its status in one block. */
  static Http2Headers createTrailers(Status status, boolean hasSentHeaders) {
    Http2Headers trailers =
        hasSentHeaders ? new DefaultHttp2Headers(false) : createResponseHeaders();
    trailers.addInt("grpc-status", status.getCode().value());
    if (status.equals(NOT_GRPC)) {
      trailers.status(HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE.codeAsText());
    }
    if (status.getCode() == Status.Code.UNIMPLEMENTED) {
      trailers.add("grpc-accept-encoding", GZIP);
    }
    byte[] description = Objects.toString(status.getDescription(), "").getBytes(UTF_8);
    if (description.length > 0) {
      String shortened =
          new String(description, 0, Math.min(description.length, MAX_DESCRIPTION_BYTES), UTF_8);
      // HTTP/2 forbids whitespace at either end of a value.
      trailers.add("grpc-message", DESCRIPTION_ESCAPER.escape(shortened.strip()));
    }
    return trailers;
  }
}
