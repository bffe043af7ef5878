package io.tierflow.storage.log;

import io.tierflow.runtime.FileStore;
import io.tierflow.storage.disk.DamagedDiskException;
import io.tierflow.storage.log.LogFormat.SegmentHeader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Creates, opens and removes segment files, one call at a time. A file has a segment's name only
 * while its header and its size are durable, and segments are removed oldest first, so a crash
 * leaves consecutive, valid segments.
 */
record SegmentFiles(FileStore files, LogSettings settings, long diskId) {
  private static final Pattern SEGMENT_NAME = Pattern.compile("[0-9]{10}\\.log");
  private static final String SPARE_NAME = "spare.tmp";

  /** Zeros are synced in parts of this size, so that they delay a commit's fsync only briefly. */
  private static final int ZEROING_BYTES = 1 << 20;

  private static final int ZEROING_WRITE_BYTES = 128 << 10;

  static List<Long> listSequences(FileStore files) {
    return files.listFiles().stream()
        .filter(SEGMENT_NAME.asMatchPredicate())
        .map(name -> Long.parseLong(name, 0, name.indexOf('.'), 10))
        .toList();
  }

  static String formatName(long sequence) {
    return String.format(Locale.ROOT, "%010d.log", sequence);
  }

  Segment openSegment(long sequence) {
    String name = formatName(sequence);
    FileStore.File file = files.openFile(name);
    try {
      ByteBuffer buffer = ByteBuffer.allocate(LogFormat.SEGMENT_HEADER_BYTES);
      file.read(0, buffer);
      SegmentHeader header = LogFormat.decodeSegmentHeader(buffer.flip());
      if (header == null || header.diskId() != diskId || header.sequence() != sequence) {
        throw new DamagedDiskException(
            "Log segment " + name + " has a corrupt header or belongs to another disk");
      }
      if (file.getSize() < header.allocatedBytes()) {
        throw new DamagedDiskException(
            "Log segment "
                + name
                + " was truncated from "
                + header.allocatedBytes()
                + " to "
                + file.getSize()
                + " bytes");
      }
      return new Segment(header, file);
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** Returns a segment whose blocks are all allocated, so that fdatasync writes no metadata. */
  Segment createSegment(long sequence) {
    int sizeBytes = settings.getSegmentBytes(sequence);
    SegmentHeader header = new SegmentHeader(diskId, sequence, sizeBytes, settings.blockBytes());
    try (FileStore.File file = files.openFile(SPARE_NAME)) {
      if (file.getSize() > sizeBytes) {
        file.truncate(sizeBytes);
      }
      ByteBuffer zeros = ByteBuffer.allocate(Math.min(sizeBytes, ZEROING_WRITE_BYTES));
      for (long offset = file.getSize(); offset < sizeBytes; offset += zeros.capacity()) {
        file.write(
            offset, zeros.clear().limit((int) Math.min(zeros.capacity(), sizeBytes - offset)));
        if (offset > 0 && offset % ZEROING_BYTES == 0) {
          file.sync();
        }
      }
      file.write(0, LogFormat.encodeSegmentHeader(header));
      file.sync();
      // Each commit would have to invalidate or rewrite a large cached folio.
      file.evictCachedPages();
    }
    files.renameFile(SPARE_NAME, formatName(sequence));
    files.syncDirectory();
    return new Segment(header, files.openFile(formatName(sequence)));
  }

  FileStore.File openForBatches(Segment segment) {
    return files.openForBlockWrites(formatName(segment.getSequence()), segment.header.blockBytes());
  }

  /** Keeps the file for the next {@link #createSegment}, in place of any earlier one. */
  void recycleSegment(Segment segment) {
    segment.file.close();
    String name = formatName(segment.getSequence());
    if (files.listFiles().contains(name)) {
      files.renameFile(name, SPARE_NAME);
    }
    files.syncDirectory();
  }
}
