package io.tierflow.gateway.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tierflow.gateway.call.Requests;
import io.tierflow.gateway.validation.Checks;
import io.tierflow.gateway.validation.InvalidRequestException;
import io.tierflow.protocol.schema.ListMessages;
import io.tierflow.protocol.schema.MessagePosition;
import io.tierflow.protocol.schema.MessageView;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import java.util.Base64;

/** The search for the buffered messages of one correlation key. */
public final class MessageSearch {
  private MessageSearch() {}

  public static JsonQuery parseSearch(byte[] document) {
    JsonBody body = new JsonBody(document);
    JsonBody filter = body.takeFilter();
    JsonBody page = body.takeObject("page");
    String correlationKey = filter.takeCondition("correlationKey");
    if (correlationKey == null) {
      throw new InvalidRequestException("filter.correlationKey is required, and may be empty");
    }
    String name = filter.takeCondition("name");
    Checks.requireCondition(name == null || !name.isEmpty(), "filter.name must not be empty");
    ListMessages.Builder list =
        ListMessages.newBuilder()
            .setCorrelationKey(Checks.checkLength("correlationKey", correlationKey))
            .setName(name == null ? "" : Checks.checkLength("name", name))
            .setStart(parseCursor(page.takeString("after")))
            .setLimit(RestQueries.takeLimit(page));
    body.rejectUnreadFields();
    return new JsonQuery(
        Requests.addressToSlot(Request.newBuilder().setListMessages(list)),
        response -> describePage(response.getPage()));
  }

  private static MessagePosition parseCursor(String cursor) {
    try {
      return MessagePosition.parseFrom(Base64.getUrlDecoder().decode(cursor));
    } catch (InvalidProtocolBufferException | IllegalArgumentException malformed) {
      throw new InvalidRequestException(RestQueries.INVALID_CURSOR);
    }
  }

  private static JsonNode describePage(Page page) {
    String cursor = Base64.getUrlEncoder().encodeToString(page.getNextMessage().toByteArray());
    return RestViews.describeItems(
        page.getMessagesList().stream().map(MessageSearch::describeMessage).toList(),
        page.hasNextMessage(),
        page.hasNextMessage() ? cursor : null);
  }

  private static JsonNode describeMessage(MessageView message) {
    ObjectNode view =
        RestViews.createEntity()
            .put("messageKey", Long.toString(message.getMessageKey()))
            .put("name", message.getName())
            .put("messageId", message.getMessageId().isEmpty() ? null : message.getMessageId())
            .put("state", message.getIsLive() ? "DELIVERING" : "BUFFERED")
            .put("publishDate", RestViews.formatTime(message.getPublishTimeMillis()))
            .put("expiryDate", RestViews.formatTime(message.getExpiryTimeMillis()))
            .putRawValue("variables", RestViews.embedObject(message.getVariables()));
    message.getConsumerProcessIdsList().forEach(view.putArray("consumedBy")::add);
    return view;
  }
}
