package io.tierflow.archive;

import io.tierflow.archive.schema.BackupManifest;
import io.tierflow.archive.schema.GroupBackup;
import io.tierflow.archive.schema.LogPosition;
import io.tierflow.archive.schema.LogSegment;
import io.tierflow.archive.schema.StoredFile;
import io.tierflow.protocol.FeatureLevels;
import io.tierflow.protocol.UnknownFormatException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * A manifest is a magic number, a CRC32C of what follows it, the format version and a protobuf
 * message. The first three have the same layout in every version.
 */
final class ManifestFormat {
  static final int MAX_BYTES = 64 << 20;

  private static final int MAGIC = 0x5446424B; // "TFBK"
  private static final int VERSION = 1;
  private static final int CHECKSUM_OFFSET = Integer.BYTES;
  private static final int VERSION_OFFSET = 2 * Integer.BYTES;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final int DIGEST_BYTES = 32;

  /** A restore creates files of these names in a directory of its own. */
  private static final Pattern FILE_NAME = Pattern.compile("\\w[\\w.-]{0,254}");

  private ManifestFormat() {}

  static byte[] encodeManifest(BackupManifest manifest) {
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + manifest.getSerializedSize());
    buffer.putInt(MAGIC).putInt(0).putInt(VERSION).put(manifest.toByteArray());
    return buffer.putInt(CHECKSUM_OFFSET, computeChecksum(buffer.array())).array();
  }

  /**
   * @throws UnknownFormatException if a later release is needed
   */
  static BackupManifest decodeManifest(String location, byte[] bytes) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES || buffer.getInt(0) != MAGIC) {
      throw new InvalidBackupException(location, "is not the manifest of a Tierflow backup");
    }
    if (buffer.getInt(CHECKSUM_OFFSET) != computeChecksum(bytes)) {
      throw new InvalidBackupException(location, "is damaged");
    }
    if (buffer.getInt(VERSION_OFFSET) != VERSION) {
      throw new UnknownFormatException(location + " of version " + buffer.getInt(VERSION_OFFSET));
    }
    BackupManifest manifest = BackupManifest.parseFrom(buffer.position(HEADER_BYTES));
    FeatureLevels.checkReadable(location, manifest.getFeatureLevel(), FeatureLevels.SUPPORTED);
    checkStructure(location, manifest);
    return manifest;
  }

  static List<StoredFile> listFiles(GroupBackup group) {
    return Stream.concat(
            group.getBaseFilesList().stream(),
            group.getSegmentsList().stream().map(LogSegment::getFile))
        .toList();
  }

  private static void checkStructure(String location, BackupManifest manifest)
      throws InvalidBackupException {
    if (manifest.getGroupsCount() < 2 || manifest.getGroups(0).getGroupId() != 0) {
      throw new InvalidBackupException(location, "lacks the control group or the partitions");
    }
    int previousId = -1;
    for (GroupBackup group : manifest.getGroupsList()) {
      if (group.getGroupId() <= previousId) {
        throw new InvalidBackupException(
            location, "lists group %d out of order".formatted(group.getGroupId()));
      }
      previousId = group.getGroupId();
      checkLog(location, group);
      for (StoredFile file : listFiles(group)) {
        if (!FILE_NAME.matcher(file.getName()).matches()
            || file.getChunksList().stream()
                .anyMatch(chunk -> chunk.getSha256().size() != DIGEST_BYTES)) {
          throw new InvalidBackupException(
              location, "lists an invalid file of group " + group.getGroupId());
        }
      }
    }
  }

  private static void checkLog(String location, GroupBackup group) throws InvalidBackupException {
    LogPosition position = group.getBasePosition();
    for (LogSegment segment : group.getSegmentsList()) {
      if (!segment.getPrevious().equals(position)
          || segment.getLast().getIndex() <= position.getIndex()) {
        throw new InvalidBackupException(
            location,
            "has a gap in the log of group %d after index %d"
                .formatted(group.getGroupId(), position.getIndex()));
      }
      position = segment.getLast();
    }
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, VERSION_OFFSET, bytes.length - VERSION_OFFSET);
    return (int) checksum.getValue();
  }
}
