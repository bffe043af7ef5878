package io.tierflow.gateway.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceRequest;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.multipart.Attribute;
import io.netty.handler.codec.http.multipart.DefaultHttpDataFactory;
import io.netty.handler.codec.http.multipart.FileUpload;
import io.netty.handler.codec.http.multipart.HttpPostMultipartRequestDecoder;
import io.netty.handler.codec.http.multipart.HttpPostRequestDecoder;
import io.netty.handler.codec.http.multipart.InterfaceHttpData;
import io.tierflow.gateway.api.Checks;
import io.tierflow.gateway.api.Deployer;
import io.tierflow.gateway.api.InvalidRequestException;
import io.tierflow.gateway.http.HttpCall;
import java.io.IOException;
import java.util.List;

/** Reads the multipart form of a deployment. */
final class DeploymentForms {
  private static final int MAX_FIELDS = 1024;

  private DeploymentForms() {}

  /** Throws InvalidRequestException. */
  static DeployResourceRequest parseForm(HttpCall call) {
    String contentType = String.valueOf(call.getHeader("content-type"));
    Checks.requireCondition(
        contentType.matches("(?i)multipart/form-data\\s*;.*boundary=.+"),
        "The content type must be multipart/form-data, with a boundary");
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.POST, "/", Unpooled.wrappedBuffer(call.getBody()));
    request.headers().set(HttpHeaderNames.CONTENT_TYPE, contentType);
    DefaultHttpDataFactory memory = new DefaultHttpDataFactory(/* useDisk= */ false);
    try {
      HttpPostMultipartRequestDecoder decoder =
          new HttpPostMultipartRequestDecoder(
              memory, request, UTF_8, MAX_FIELDS, call.getBody().length);
      try {
        return readParts(decoder.getBodyHttpDatas());
      } finally {
        decoder.destroy();
      }
    } catch (HttpPostRequestDecoder.TooManyFormFieldsException e) {
      throw new InvalidRequestException(Deployer.RESOURCE_COUNT_LIMIT);
    } catch (DecoderException | IOException e) {
      throw new InvalidRequestException("The multipart body is malformed");
    } finally {
      memory.cleanAllHttpData();
    }
  }

  private static DeployResourceRequest readParts(List<InterfaceHttpData> parts) throws IOException {
    DeployResourceRequest.Builder deployment = DeployResourceRequest.newBuilder();
    for (InterfaceHttpData part : parts) {
      if (part instanceof FileUpload file && part.getName().equals("resources")) {
        deployment
            .addResourcesBuilder()
            .setName(file.getFilename())
            .setContent(ByteString.copyFrom(file.get()));
      } else if (part instanceof Attribute attribute && part.getName().equals("tenantId")) {
        deployment.setTenantId(attribute.getValue());
      } else {
        throw new InvalidRequestException(
            "The form may have only files named resources, and tenantId");
      }
    }
    return deployment.build();
  }
}
