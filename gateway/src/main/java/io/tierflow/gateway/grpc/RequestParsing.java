package io.tierflow.gateway.grpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.tierflow.gateway.connections.GrpcAuthorizer;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.gateway.validation.InvalidRequestException;
import io.tierflow.protocol.Limits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;

/**
 * Parses the requests of all gRPC services. A parsed message can be a hundred times larger than its
 * bytes. Unknown fields are therefore discarded, and the number of values is limited. gRPC keeps a
 * single request as received, without decompressing it, until its call is half-closed.
 *
 * <p>A request that cannot be parsed gets INVALID_ARGUMENT. The listener of a request stream gets
 * null for it instead, so that it can first answer the earlier ones.
 */
public final class RequestParsing {
  /**
   * Above the payload limit, so that most oversized payloads get an error that names that limit.
   */
  static final int MAX_MESSAGE_BYTES = 4 * Limits.MAX_PAYLOAD_BYTES;

  /** A watch keeps its request, and needs no token. */
  private static final int MAX_HEALTH_MESSAGE_BYTES = 1 << 10;

  /** The largest valid request is a feed's batch, with 7 values for each of 10,000 messages. */
  private static final int MAX_VALUE_COUNT = 100_000;

  static final String MALFORMED =
      "The request is missing, malformed, or has text that is not UTF-8";
  static final String INVALID_STREAM_REQUEST =
      "%s, more than %d bytes or more than %d field values"
          .formatted(MALFORMED, MAX_MESSAGE_BYTES, MAX_VALUE_COUNT);

  /** Stands for a request that cannot be decompressed. It is an incomplete tag. */
  private static final byte[] MALFORMED_BYTES = {(byte) 0x80};

  private RequestParsing() {}

  /** Returns {@code service}, whose requests must be protobuf messages, with this parser. */
  public static ServerServiceDefinition wrapService(ServerServiceDefinition service) {
    String name = service.getServiceDescriptor().getName();
    int maxBytes =
        name.equals(GrpcAuthorizer.HEALTH_SERVICE_NAME)
            ? MAX_HEALTH_MESSAGE_BYTES
            : MAX_MESSAGE_BYTES;
    ServerServiceDefinition.Builder wrapped = ServerServiceDefinition.builder(name);
    service.getMethods().forEach(method -> wrapped.addMethod(wrapMethod(method, maxBytes)));
    return wrapped.build();
  }

  static String describeSizeLimit(int maxBytes) {
    return "The request has more than " + maxBytes + " bytes";
  }

  // A call uses its request type only in its descriptor, whose marshaller no handler uses.
  @SuppressWarnings("unchecked")
  private static <Q, R> ServerMethodDefinition<byte[], R> wrapMethod(
      ServerMethodDefinition<Q, R> method, int maxBytes) {
    MethodDescriptor<Q, R> descriptor = method.getMethodDescriptor();
    var marshaller = (MethodDescriptor.PrototypeMarshaller<Q>) descriptor.getRequestMarshaller();
    Message prototype = (Message) Objects.requireNonNull(marshaller.getMessagePrototype());
    RequestParser<Q> parser =
        new RequestParser<>(
            prototype.getDescriptorForType(),
            (Parser<Q>) DiscardUnknownFieldsParser.wrap(prototype.getParserForType()),
            maxBytes);
    return ServerMethodDefinition.create(
        descriptor.toBuilder(new BytesMarshaller(maxBytes), descriptor.getResponseMarshaller())
            .build(),
        (call, headers) ->
            new ParsingListener<>(
                call,
                parser,
                method.getServerCallHandler().startCall((ServerCall<Q, R>) call, headers)));
  }

  /** Reads up to one byte more than {@code maxBytes}. */
  private record BytesMarshaller(int maxBytes) implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] request) {
      return new ByteArrayInputStream(request);
    }

    @Override
    public byte[] parse(InputStream stream) {
      try {
        return stream.readNBytes(stream instanceof KnownLength ? stream.available() : maxBytes + 1);
      } catch (IOException e) {
        return MALFORMED_BYTES;
      }
    }
  }

  private record RequestParser<Q>(Descriptor type, Parser<Q> parser, int maxBytes) {
    /** Throws InvalidRequestException. */
    Q parseRequest(byte[] bytes) {
      if (bytes.length > maxBytes) {
        throw new InvalidRequestException(describeSizeLimit(maxBytes));
      }
      try {
        Checks.requireCondition(
            bytes.length <= MAX_VALUE_COUNT
                || countValues(CodedInputStream.newInstance(bytes), type) <= MAX_VALUE_COUNT,
            "The request has more than " + MAX_VALUE_COUNT + " field values");
        return parser.parseFrom(bytes);
      } catch (IOException e) {
        throw new InvalidRequestException(MALFORMED);
      }
    }

    /** No request type is recursive. Each byte of a packed field counts as a value. */
    private static int countValues(CodedInputStream input, Descriptor type) throws IOException {
      int valueCount = 0;
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
        boolean hasLength = WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
        if (field != null && hasLength && field.getType() == FieldDescriptor.Type.MESSAGE) {
          int outerLimit = input.pushLimit(input.readRawVarint32());
          valueCount += 1 + countValues(input, field.getMessageType());
          input.popLimit(outerLimit);
        } else {
          int startOffset = input.getTotalBytesRead();
          input.skipField(tag);
          if (field != null) {
            valueCount += field.isPackable() ? input.getTotalBytesRead() - startOffset : 1;
          }
        }
      }
      return valueCount;
    }
  }

  private static final class ParsingListener<Q> extends ServerCall.Listener<byte[]> {
    private final ServerCall<?, ?> call;
    private final RequestParser<Q> parser;
    private final ServerCall.Listener<Q> delegate;
    private boolean isRefused;

    ParsingListener(
        ServerCall<?, ?> call, RequestParser<Q> parser, ServerCall.Listener<Q> delegate) {
      this.call = call;
      this.parser = parser;
      this.delegate = delegate;
    }

    @Override
    public void onMessage(byte[] bytes) {
      Q request = null;
      try {
        request = parser.parseRequest(bytes);
      } catch (InvalidRequestException e) {
        if (call.getMethodDescriptor().getType().clientSendsOneMessage()) {
          isRefused = true;
          GrpcCalls.sendStatus(call, Status.Code.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
          return;
        }
      }
      delegate.onMessage(request);
    }

    @Override
    public void onHalfClose() {
      MessageLimiter.releaseRequest();
      if (!isRefused) {
        delegate.onHalfClose();
      }
    }

    @Override
    public void onCancel() {
      delegate.onCancel();
    }

    @Override
    public void onComplete() {
      delegate.onComplete();
    }

    @Override
    public void onReady() {
      delegate.onReady();
    }
  }
}
