package io.tierflow.control;

import io.tierflow.protocol.DeploymentReader;
import io.tierflow.protocol.Limits;
import io.tierflow.protocol.schema.ControlMessage;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Envelope;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;

/** Answers fetches of deployments. It reads one chunk at a time, for all nodes that wait for it. */
final class DeploymentSender {
  /** Committed deployments with the sequences 1 to {@code count}. */
  record Source(int count, DeploymentReader reader) {}

  private final ControlChannel channel;
  private final Supplier<Source> sources;
  private final Map<Integer, Long> firstSequenceByNode = new LinkedHashMap<>();
  private boolean isReading;

  DeploymentSender(ControlChannel channel, Supplier<Source> sources) {
    this.channel = channel;
    this.sources = sources;
  }

  void onFetch(int nodeId, long firstSequence) {
    firstSequenceByNode.put(nodeId, Math.max(1, firstSequence));
    readNextChunk();
  }

  private void readNextChunk() {
    if (isReading || firstSequenceByNode.isEmpty()) {
      return;
    }
    isReading = true;
    long firstSequence = firstSequenceByNode.values().iterator().next();
    Source source = sources.get();
    channel
        .context
        .bindExecutor(channel.context.backgroundPool())
        .submit(
            () -> readChunk(source, firstSequence),
            chunk -> sendChunk(firstSequence, source.count(), chunk));
  }

  private static ControlMessage.DeploymentChunk readChunk(Source source, long firstSequence) {
    ControlMessage.DeploymentChunk.Builder chunk = ControlMessage.DeploymentChunk.newBuilder();
    long bytes = 0;
    for (long sequence = firstSequence;
        sequence <= source.count() && bytes < Limits.BATCH_BYTES;
        sequence++) {
      Deployment deployment = source.reader().readDeployment(sequence);
      if (deployment == null) {
        break;
      }
      chunk.addDeployments(deployment);
      bytes += deployment.getSerializedSize();
    }
    return chunk.build();
  }

  private void sendChunk(long firstSequence, int readCount, ControlMessage.DeploymentChunk chunk) {
    isReading = false;
    // A fetch that arrived during the read can refer to a deployment that committed meanwhile.
    if (chunk.getDeploymentsCount() > 0 || sources.get().count() == readCount) {
      Envelope envelope =
          channel.createEnvelope(ControlMessage.newBuilder().setDeploymentChunk(chunk));
      for (Map.Entry<Integer, Long> fetch : new LinkedHashMap<>(firstSequenceByNode).entrySet()) {
        if (fetch.getValue() == firstSequence) {
          firstSequenceByNode.remove(fetch.getKey());
          channel.context.network().send(fetch.getKey(), envelope);
        }
      }
    }
    readNextChunk();
  }
}
