package io.tierflow.partition;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.PartitionHeader;

/** The values of the partition header, including the effects of uncommitted transactions. */
final class PartitionCounters {
  static final ByteString STORAGE_KEY =
      StorageKeys.getPrefix(StorageKeys.PARTITION_NAMESPACE).concat(ByteString.copyFromUtf8("h"));

  long nextKeyCounter = Keys.FIRST_COUNTER;

  /** Never decreases. */
  long timeMillis;

  long deploymentSequence;

  /**
   * Merges the key counter and the time, but not the deployments, of a stored or foreign header.
   */
  void mergeHeader(PartitionHeader header) {
    nextKeyCounter = Math.max(nextKeyCounter, header.getNextKeyCounter());
    timeMillis = Math.max(timeMillis, header.getTimeMillis());
  }

  PartitionHeader toHeader() {
    return PartitionHeader.newBuilder()
        .setNextKeyCounter(nextKeyCounter)
        .setTimeMillis(timeMillis)
        .setDeploymentSequence(deploymentSequence)
        .build();
  }
}
