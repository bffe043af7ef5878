package io.tierflow.gateway.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tierflow.gateway.api.Checks;
import io.tierflow.gateway.api.InvalidRequestException;
import io.tierflow.gateway.core.Requests;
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
    JsonBody filter = body.takeObject("filter");
    JsonBody page = body.takeObject("page");
    Checks.requireCondition(
        filter.hasField("correlationKey"), "filter.correlationKey is required, and may be empty");
    ListMessages.Builder list =
        ListMessages.newBuilder()
            .setCorrelationKey(
                Checks.checkLength("correlationKey", filter.takeCondition("correlationKey")))
            .setName(Checks.checkLength("name", filter.takeCondition("name")))
            .setStart(parseCursor(page.takeString("after")))
            .setLimit(RestQueries.takeLimit(page));
    body.rejectUnreadFields();
    return new JsonQuery(
        Requests.addressToSlot(Request.newBuilder().setListMessages(list)),
        false,
        response -> describePage(response.getPage()));
  }

  private static MessagePosition parseCursor(String cursor) {
    try {
      return MessagePosition.parseFrom(Base64.getUrlDecoder().decode(cursor));
    } catch (InvalidProtocolBufferException | IllegalArgumentException malformed) {
      throw new InvalidRequestException("page.after must be the endCursor of an earlier page");
    }
  }

  private static JsonNode describePage(Page page) {
    ObjectNode view = JsonNodeFactory.instance.objectNode();
    ArrayNode items = view.putArray("items");
    page.getMessagesList().forEach(message -> items.add(describeMessage(message)));
    String cursor = Base64.getUrlEncoder().encodeToString(page.getNextMessage().toByteArray());
    view.putObject("page")
        .put("totalItems", items.size())
        .put("hasMoreTotalItems", page.hasNextMessage())
        .put("endCursor", page.hasNextMessage() ? cursor : null);
    return view;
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
