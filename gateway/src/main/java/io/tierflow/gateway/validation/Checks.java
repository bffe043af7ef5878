package io.tierflow.gateway.validation;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.json.InvalidJsonException;
import io.tierflow.bpmn.json.JsonDocuments;
import io.tierflow.bpmn.json.UnicodeText;
import io.tierflow.protocol.ByteRange;
import io.tierflow.protocol.Limits;
import java.time.Duration;
import java.util.List;

/** Checks of request fields. Each throws InvalidRequestException, and never quotes variables. */
public final class Checks {
  /** The one tenant. */
  public static final String DEFAULT_TENANT = "<default>";

  /** Longer durations are shortened to this, so that adding one to a time cannot overflow. */
  private static final long MAX_DURATION_MILLIS = Duration.ofDays(365_000).toMillis();

  private static final int MAX_FETCH_VARIABLES = 1024;
  private static final int MAX_FETCH_VARIABLE_CHARS = 16 << 10;

  private Checks() {}

  public static void requireCondition(boolean condition, String message) {
    if (!condition) {
      throw new InvalidRequestException(message);
    }
  }

  public static long parseLong(String name, String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw new InvalidRequestException(name + " must be a 64-bit integer");
    }
  }

  public static void requireAbsent(String field, boolean isPresent) {
    if (isPresent) {
      throw new InvalidRequestException(field + " is not supported");
    }
  }

  public static String requireName(String field, String value) {
    if (value.isBlank()) {
      throw new InvalidRequestException(field + " must not be blank");
    }
    return checkLength(field, value);
  }

  public static String checkLength(String field, String value) {
    if (UnicodeText.exceedsUtf8Length(value, Limits.MAX_NAME_BYTES)) {
      throw new InvalidRequestException(
          field + " is longer than " + Limits.MAX_NAME_BYTES + " bytes");
    }
    return value;
  }

  public static void checkTenant(String tenantId) {
    requireCondition(
        tenantId.isEmpty() || tenantId.equals(DEFAULT_TENANT),
        "Multi-tenancy is not supported: tenantId must be empty or " + DEFAULT_TENANT);
  }

  public static void checkPayloadSize(String field, long sizeBytes) {
    if (sizeBytes > Limits.MAX_PAYLOAD_BYTES) {
      throw new InvalidRequestException(
          "%s has %d bytes, and the limit is %d (4 MB)"
              .formatted(field, sizeBytes, Limits.MAX_PAYLOAD_BYTES));
    }
  }

  public static ByteString checkVariables(ByteString variables) {
    if (variables.isEmpty()) {
      return variables;
    }
    checkPayloadSize("variables", variables.size());
    try {
      JsonDocuments.validateObject(ByteRange.of(variables).toArray());
    } catch (InvalidJsonException e) {
      throw new InvalidRequestException("variables is not a valid JSON object: " + e.getMessage());
    }
    return variables;
  }

  public static List<String> checkFetchVariables(List<String> names) {
    requireCondition(
        names.size() <= MAX_FETCH_VARIABLES
            && names.stream().mapToInt(String::length).sum() <= MAX_FETCH_VARIABLE_CHARS,
        "The variables to fetch are limited to "
            + MAX_FETCH_VARIABLES
            + " names and "
            + MAX_FETCH_VARIABLE_CHARS
            + " characters");
    return names;
  }

  static long clampDuration(long durationMillis) {
    return Math.clamp(durationMillis, 0, MAX_DURATION_MILLIS);
  }
}
