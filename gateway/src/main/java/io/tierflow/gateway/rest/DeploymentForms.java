package io.tierflow.gateway.rest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceRequest;
import io.tierflow.gateway.deployment.Deployer;
import io.tierflow.gateway.http.HttpCall;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.gateway.validation.InvalidRequestException;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the multipart form of a deployment (RFC 7578). Netty's decoder is not used, because it
 * replaces punctuation in file names. In all strings here, one character stands for one byte.
 */
final class DeploymentForms {
  private static final String MALFORMED = "The multipart body is malformed";
  private static final int MAX_PART_HEADER_BYTES = 8 << 10;
  private static final Pattern END_OF_HEADERS = Pattern.compile("\r?\n\r?\n");
  private static final Pattern DISPOSITION =
      Pattern.compile("(?imd)^content-disposition:\\s*form-data([^\r\n]*)");
  private static final Pattern PARAMETER =
      Pattern.compile(
          "(?s);\\s*+([^\\s;=]++)\\s*+=\\s*+(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"|([^;]*+))");
  private static final Pattern EXTENDED_VALUE = Pattern.compile("(?i)utf-8'[^']*'(.*)");

  private DeploymentForms() {}

  /** Throws InvalidRequestException. */
  static DeployResourceRequest parseForm(HttpCall call) {
    String contentType = String.valueOf(call.getHeader("content-type"));
    String boundary = parseParameters(contentType).getOrDefault("boundary", "");
    Checks.requireCondition(
        contentType.matches("(?i)multipart/form-data\\s*;.*") && boundary.matches(".{1,200}"),
        "The content type must be multipart/form-data, with a boundary");
    String body = new String(call.getBody(), ISO_8859_1);
    Matcher delimiter =
        Pattern.compile("(?:^|\r?\n)--" + Pattern.quote(boundary) + "(?:(--)|[ \t]*+\r?\n)")
            .matcher(body);
    DeployResourceRequest.Builder deployment = DeployResourceRequest.newBuilder();
    Checks.requireCondition(delimiter.find(), MALFORMED);
    while (delimiter.group(1) == null) {
      int startIndex = delimiter.end();
      Checks.requireCondition(delimiter.find(), MALFORMED);
      addPart(deployment, body.substring(startIndex, delimiter.start()));
    }
    return deployment.build();
  }

  private static void addPart(DeployResourceRequest.Builder deployment, String part) {
    Matcher separator =
        END_OF_HEADERS.matcher(part).region(0, Math.min(part.length(), MAX_PART_HEADER_BYTES));
    Checks.requireCondition(separator.find(), MALFORMED);
    Matcher disposition = DISPOSITION.matcher(part.substring(0, separator.start()));
    Checks.requireCondition(disposition.find(), MALFORMED);
    Map<String, String> parameters = parseParameters(disposition.group(1));
    String content = part.substring(separator.end());
    String extendedName = parameters.get("filename*");
    String fileName =
        extendedName == null ? parameters.get("filename") : decodeExtendedValue(extendedName);
    if (fileName != null && "resources".equals(parameters.get("name"))) {
      Checks.requireCondition(
          deployment.getResourcesCount() < Deployer.MAX_RESOURCES, Deployer.RESOURCE_COUNT_LIMIT);
      ByteString name = ByteString.copyFrom(fileName, ISO_8859_1);
      // A plain filename declares no character set: the Java client sends ISO 8859-1, others UTF-8.
      Checks.requireCondition(
          extendedName == null || name.isValidUtf8(), "The value of filename* is not valid UTF-8");
      deployment
          .addResourcesBuilder()
          .setName(name.isValidUtf8() ? name.toString(UTF_8) : fileName)
          .setContent(ByteString.copyFrom(content, ISO_8859_1));
    } else if (fileName == null && "tenantId".equals(parameters.get("name"))) {
      Checks.checkTenant(content);
    } else {
      throw new InvalidRequestException(
          "The form may have only files named resources, and tenantId");
    }
  }

  /** Some clients do not escape a backslash, so one is kept unless it escapes a quote or itself. */
  private static Map<String, String> parseParameters(String header) {
    Map<String, String> parameters = new HashMap<>();
    for (Matcher parameter = PARAMETER.matcher(header); parameter.find(); ) {
      String quoted = parameter.group(2);
      parameters.put(
          parameter.group(1).toLowerCase(Locale.ROOT),
          quoted == null ? parameter.group(3).strip() : quoted.replaceAll("\\\\([\"\\\\])", "$1"));
    }
    return parameters;
  }

  /** Decodes the format of RFC 8187. */
  private static String decodeExtendedValue(String value) {
    Matcher fields = EXTENDED_VALUE.matcher(value);
    Checks.requireCondition(fields.matches(), "The character set of filename* must be UTF-8");
    try {
      return URLDecoder.decode(fields.group(1).replace("+", "%2B"), ISO_8859_1);
    } catch (IllegalArgumentException e) {
      throw new InvalidRequestException(MALFORMED);
    }
  }
}
