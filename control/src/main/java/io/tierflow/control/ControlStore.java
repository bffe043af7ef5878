package io.tierflow.control;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.tierflow.control.state.MetadataTable;
import io.tierflow.protocol.Deployments;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.Mutations;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.ControlCallLog;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.IdempotentResponse;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.protocol.schema.MetadataDelta;
import io.tierflow.protocol.schema.MutationBatch;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.KeyValueReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The layout of the control group's key-value store. A key is a two-byte table id and an eight-byte
 * row key; a value is a protobuf message.
 */
final class ControlStore {
  /** The deployments are summaries. The metadata has none, and index 0 if the store is empty. */
  record Contents(
      Metadata metadata,
      List<Deployment> deployments,
      List<ControlCallLog> callLogs,
      List<IdempotentResponse> responses) {}

  private static final int HEADER_TABLE = 0;
  private static final int DEPLOYMENT_TABLE = 16;
  private static final int CALL_LOG_TABLE = 17;
  private static final int RESPONSE_TABLE = 20;
  private static final int SCAN_COUNT = 4_096;

  private ControlStore() {}

  /**
   * Blocks. {@code knownDeployments} are not read again, so that a failover does not take longer as
   * deployments accumulate.
   */
  static Contents loadContents(KeyValueReader store, List<Deployment> knownDeployments) {
    Metadata.Builder metadata = Metadata.newBuilder();
    scanTable(store, HEADER_TABLE, Metadata.parser()).forEach(metadata::mergeFrom);
    MetadataTable.ALL.forEach(table -> loadTable(store, table, metadata));
    List<Deployment> deployments =
        new ArrayList<>(
            knownDeployments.subList(
                0, Math.min(knownDeployments.size(), metadata.getDeploymentCount())));
    for (Deployment deployment = readDeployment(store, deployments.size() + 1L);
        deployment != null;
        deployment = readDeployment(store, deployments.size() + 1L)) {
      deployments.add(Deployments.createSummary(deployment));
    }
    return new Contents(
        metadata.build(),
        deployments,
        scanTable(store, CALL_LOG_TABLE, ControlCallLog.parser()),
        scanTable(store, RESPONSE_TABLE, IdempotentResponse.parser()));
  }

  /** Blocks. */
  static @Nullable Deployment readDeployment(KeyValueReader store, long sequence) {
    ByteString row = store.get(createKey(DEPLOYMENT_TABLE, sequence));
    return row == null ? null : parseRecord(Deployment.parser(), row);
  }

  static void putDelta(MutationBatch.Builder batch, MetadataDelta delta) {
    putRow(batch, HEADER_TABLE, 0, MetadataTable.copyHeader(delta.getChanged()).build());
    MetadataTable.ALL.forEach(table -> putRows(batch, table, delta));
  }

  static void putDeployment(MutationBatch.Builder batch, Deployment deployment) {
    putRow(batch, DEPLOYMENT_TABLE, deployment.getSequence(), deployment);
  }

  /** The store plans its compactions by the size of deleted ranges, not of overwritten rows. */
  static void replaceDeployment(MutationBatch.Builder batch, Deployment deployment) {
    batch
        .addMutationsBuilder()
        .setKey(createKey(DEPLOYMENT_TABLE, deployment.getSequence()))
        .setRangeEnd(createKey(DEPLOYMENT_TABLE, deployment.getSequence() + 1));
    putDeployment(batch, deployment);
  }

  static void putCallLog(MutationBatch.Builder batch, ControlCallLog log) {
    putRow(batch, CALL_LOG_TABLE, log.getNodeId(), log);
  }

  static void putResponse(MutationBatch.Builder batch, IdempotentResponse response) {
    putRow(batch, RESPONSE_TABLE, response.getIdempotencyId(), response);
  }

  static void deleteResponse(MutationBatch.Builder batch, long idempotencyId) {
    batch.addMutations(Mutations.createDelete(createKey(RESPONSE_TABLE, idempotencyId)));
  }

  /** For bytes that have passed a checksum, so that a failure is a defect. */
  static <T extends Message> T parseRecord(Parser<T> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(
          "A stored control record of %d bytes is invalid".formatted(bytes.size()), e);
    }
  }

  private static <T extends Message> void loadTable(
      KeyValueReader store, MetadataTable<T> table, Metadata.Builder metadata) {
    table.rowsAppender().accept(metadata, scanTable(store, table.id(), table.parser()));
  }

  private static <T extends Message> List<T> scanTable(
      KeyValueReader store, int tableId, Parser<T> parser) {
    List<T> rows = new ArrayList<>();
    KeyRange range = new KeyRange(createKey(tableId, 0), StorageKeys.getPrefix(tableId + 1));
    while (true) {
      List<KeyValue> page = store.scan(List.of(range), SCAN_COUNT, Limits.BATCH_BYTES).getFirst();
      if (page.isEmpty()) {
        return rows;
      }
      page.forEach(row -> rows.add(parseRecord(parser, row.value())));
      range = range.getRangeAfter(page.getLast().key());
    }
  }

  private static <T extends Message> void putRows(
      MutationBatch.Builder batch, MetadataTable<T> table, MetadataDelta delta) {
    table
        .getRows(delta.getRemoved())
        .forEach(row ->
            batch.addMutations(Mutations.createDelete(createKey(table.id(), table.getKey(row)))));
    table
        .getRows(delta.getChanged())
        .forEach(row -> putRow(batch, table.id(), table.getKey(row), row));
  }

  private static void putRow(MutationBatch.Builder batch, int tableId, long key, Message row) {
    batch.addMutationsBuilder().setKey(createKey(tableId, key)).setValue(row.toByteString());
  }

  private static ByteString createKey(int tableId, long key) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(Short.BYTES + Long.BYTES)
            .putShort((short) tableId)
            .putLong(key)
            .array());
  }
}
