package io.tierflow.integration.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.RequestBatch;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What {@link NextLevelBuild} adds to the product. The current build would fail on each of these,
 * or misread it, so a missing gate shows as a wrong answer.
 */
public final class NextLevelFeatures {
  static final String ELEMENT = "<nextLevelTask";
  static final String RECORD_NOTICE = "Read a record of the next level";
  static final String REQUEST_NOTICE = "Executed a request of the next level";

  /** Every record of the next level has this value in a new field, before all others. */
  public static final long RECORD_FIELD = 0x5EED;

  /** The new field of {@code Request} that replaces the variables of messages and completions. */
  private static final int VARIABLES_FIELD_NUMBER = 1_000;

  private static final Set<String> PRINTED_NOTICES = ConcurrentHashMap.newKeySet();

  private NextLevelFeatures() {}

  public static void checkRecordField(long value) {
    if (value != RECORD_FIELD) {
      throw new IllegalStateException("The new field of a record is " + value);
    }
    printOnce(RECORD_NOTICE);
  }

  public static void encodeRequests(RequestBatch.Builder batch) {
    for (Request.Builder request : batch.getRequestsBuilderList()) {
      if (request.hasPublishMessage()) {
        setNewField(request, request.getPublishMessage().getVariables());
        request.getPublishMessageBuilder().clearVariables();
      } else if (request.hasCompleteJob()) {
        setNewField(request, request.getCompleteJob().getVariables());
        request.getCompleteJobBuilder().clearVariables();
      }
    }
  }

  public static boolean isEncoded(Request request) {
    return request.getUnknownFields().hasField(VARIABLES_FIELD_NUMBER);
  }

  /** A partition that gets the new field must have the level, whatever its metadata says. */
  public static Request decodeRequest(Request request, boolean hasNextLevel) {
    if (!hasNextLevel) {
      throw new IllegalStateException("A request is above its partition's feature level");
    }
    printOnce(REQUEST_NOTICE);
    ByteString variables =
        request
            .getUnknownFields()
            .getField(VARIABLES_FIELD_NUMBER)
            .getLengthDelimitedList()
            .getFirst();
    Request.Builder decoded =
        request.toBuilder().setUnknownFields(UnknownFieldSet.getDefaultInstance());
    if (request.hasPublishMessage()) {
      decoded.getPublishMessageBuilder().setVariables(variables);
    } else {
      decoded.getCompleteJobBuilder().setVariables(variables);
    }
    return decoded.build();
  }

  public static boolean hasNewElement(byte[] xml) {
    return new String(xml, UTF_8).contains(ELEMENT);
  }

  /** The new element, which the BPMN schema lacks, behaves like a task. */
  public static byte[] replaceNewElements(byte[] xml) {
    return new String(xml, UTF_8).replace(ELEMENT, "<task").getBytes(UTF_8);
  }

  private static void setNewField(Request.Builder request, ByteString variables) {
    UnknownFieldSet.Field field =
        UnknownFieldSet.Field.newBuilder().addLengthDelimited(variables).build();
    request.setUnknownFields(
        UnknownFieldSet.newBuilder().addField(VARIABLES_FIELD_NUMBER, field).build());
  }

  /** A node's standard output goes to its log file. */
  private static void printOnce(String notice) {
    if (PRINTED_NOTICES.add(notice)) {
      System.out.println(notice);
    }
  }
}
