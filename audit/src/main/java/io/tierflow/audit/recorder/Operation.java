package io.tierflow.audit.recorder;

import io.camunda.zeebe.gateway.protocol.GatewayGrpc.GatewayBlockingStub;
import io.tierflow.audit.history.Deduplication;
import io.tierflow.audit.history.Event;

/**
 * A command that a client may attempt several times.
 *
 * @param template the fields that all of its attempts share
 */
record Operation(Event template, Sender sender) {
  interface Sender {
    /** Sends the attempt's token, and adds the response to the attempt. */
    void sendAttempt(GatewayBlockingStub stub, Event.Builder attempt);
  }

  /** Returns whether a repeat after an unknown outcome is promised to be harmless. */
  boolean isRepeatable() {
    return switch (template.getKind()) {
      case COMPLETE,
          SEARCH_INSTANCES,
          SEARCH_USER_TASKS,
          READ_REVISION,
          READ_ASSIGNEE,
          READ_BATCH_ITEM ->
          true;
      default -> template.getDeduplication() != Deduplication.NONE;
    };
  }
}
