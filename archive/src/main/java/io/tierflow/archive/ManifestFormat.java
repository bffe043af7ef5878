package io.tierflow.archive;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.schema.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
import java.util.zip.CRC32C;

/**
 * A manifest, a partition's part of one, or a record of an archive is a magic number, a CRC32C of
 * what follows it, the format version and a protobuf message. The first three have the same layout
 * in every version.
 */
final class ManifestFormat {
  static final int MAX_BYTES = 64 << 20;

  private static final int MAGIC = 0x5446424B; // "TFBK"
  private static final int VERSION = 1;
  private static final int CHECKSUM_OFFSET = Integer.BYTES;
  private static final int VERSION_OFFSET = 2 * Integer.BYTES;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;

  private ManifestFormat() {}

  static byte[] encodeMessage(String location, Message message) throws InvalidBackupException {
    int sizeBytes = HEADER_BYTES + message.getSerializedSize();
    if (sizeBytes > MAX_BYTES) {
      throw new InvalidBackupException(
          location, "would have %d bytes; the limit is %d".formatted(sizeBytes, MAX_BYTES));
    }
    ByteBuffer buffer = ByteBuffer.allocate(sizeBytes);
    buffer.putInt(MAGIC).putInt(0).putInt(VERSION).put(message.toByteArray());
    return buffer.putInt(CHECKSUM_OFFSET, computeChecksum(buffer.array())).array();
  }

  static <T> T decodeMessage(String location, byte[] bytes, Parser<T> parser) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES || buffer.getInt(0) != MAGIC) {
      throw new InvalidBackupException(location, "is not the manifest of a Tierflow backup");
    }
    if (buffer.getInt(CHECKSUM_OFFSET) != computeChecksum(bytes)) {
      throw new InvalidBackupException(location, "is damaged");
    }
    if (buffer.getInt(VERSION_OFFSET) != VERSION) {
      throw new InvalidBackupException(
          location,
          "has format version %d, which needs a later release"
              .formatted(buffer.getInt(VERSION_OFFSET)));
    }
    return parser.parseFrom(buffer.position(HEADER_BYTES));
  }

  /** Throws unless {@code manifest} has consecutive deployments, and all slots. */
  static void checkManifest(String location, BackupManifest manifest)
      throws InvalidBackupException {
    int nextSequence = 1;
    for (StoredObject object : manifest.getDeploymentsList()) {
      if (object.getStart() != nextSequence) {
        throw new InvalidBackupException(location, "lacks deployment " + nextSequence);
      }
      nextSequence = object.getEnd();
    }
    OptionalInt missingSlot = Manifests.findMissingSlot(manifest);
    if (missingSlot.isPresent()) {
      throw new InvalidBackupException(location, "lacks slot " + missingSlot.getAsInt());
    }
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, VERSION_OFFSET, bytes.length - VERSION_OFFSET);
    return (int) checksum.getValue();
  }
}
