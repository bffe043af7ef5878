package io.tierflow.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import io.tierflow.protocol.schema.Lease;
import io.tierflow.protocol.schema.LeaseOffer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the deliveries that a planned stop could not confirm to the node's next process. An
 * outdated entry is harmless, because a confirmation names its lease id. Without the file, {@code
 * failed-node-lease} treats the stop as a kill, so no error here stops the node.
 */
final class DeliveryFile {
  private static final Logger LOG = LoggerFactory.getLogger(DeliveryFile.class);

  private final Path path;

  DeliveryFile(Path dataDirectory) {
    path = dataDirectory.resolve("unconfirmed-deliveries");
  }

  List<Lease> readLeases() {
    try {
      return Files.exists(path)
          ? LeaseOffer.parseFrom(Files.readAllBytes(path)).getLeasesList()
          : List.of();
    } catch (IOException e) {
      LOG.warn("Ignoring the file '{}': {}", path, e.getMessage());
      return List.of();
    }
  }

  void writeLeases(List<Lease> leases) {
    try {
      if (leases.isEmpty()) {
        Files.deleteIfExists(path);
      } else {
        byte[] bytes = LeaseOffer.newBuilder().addAllLeases(leases).build().toByteArray();
        Files.write(path, bytes, CREATE, TRUNCATE_EXISTING, SYNC);
      }
    } catch (IOException e) {
      LOG.warn("Cannot write the file '{}': {}", path, e.getMessage());
    }
  }
}
