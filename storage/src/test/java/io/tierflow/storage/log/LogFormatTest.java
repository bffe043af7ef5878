package io.tierflow.storage.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierflow.protocol.UnknownFormatException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class LogFormatTest {
  private static final int TYPE_OFFSET = 8;

  @Test
  void anUnknownRecordTypeIsNotDamage() {
    ByteBuffer buffer = ByteBuffer.allocate(LogFormat.RECORD_HEADER_BYTES);
    LogFormat.encodeRecord(buffer, LogRecord.ofPosition(RecordType.BASE, 1, 2, 3));

    assertThatThrownBy(() -> LogFormat.decodeRecord(buffer.flip().put(TYPE_OFFSET, (byte) 99)))
        .isInstanceOf(UnknownFormatException.class)
        .hasMessageContaining("type 99");
  }
}
