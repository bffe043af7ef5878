package io.tierflow.engine.query;

import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.GatewayId;
import io.tierflow.protocol.schema.Page;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Response;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import java.util.List;
import java.util.function.Consumer;

/** A request that scans after its transaction, and is answered then. */
public record SearchCall(EngineHost host, GatewayId gateway, Request request) {
  private static final int DEFAULT_LIMIT = 100;
  static final int MAX_LIMIT = 1_000;

  static int clampLimit(int limit) {
    return limit <= 0 ? DEFAULT_LIMIT : Math.min(limit, MAX_LIMIT);
  }

  void scanRanges(List<KeyRange> ranges, int maxCount, Consumer<List<List<KeyValue>>> callback) {
    host.scanForCall(gateway, request.getCallId(), ranges, maxCount, callback);
  }

  /** If the request's slot has moved, makes the gateway repeat it there and returns true. */
  public boolean tryRefuseMovedSlot() {
    boolean hasMoved = !host.ownsSlot(request.getSlot());
    if (hasMoved) {
      sendResponse(Response.newBuilder().setStatus(Response.Status.SLOT_NOT_OWNED));
    }
    return hasMoved;
  }

  void sendPage(Page.Builder page) {
    sendResponse(Response.newBuilder().setPage(page));
  }

  void sendRejection(Rejection rejection) {
    sendResponse(rejection.toResponse().toBuilder());
  }

  public void sendResponse(Response.Builder response) {
    host.sendResponse(gateway, response.setCallId(request.getCallId()).build());
  }
}
