package io.tierflow.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tierflow.engine.codec.RecordReader;
import io.tierflow.engine.codec.RecordSection;
import io.tierflow.engine.codec.RecordWriter;
import io.tierflow.engine.state.message.SubscriberGroup;
import io.tierflow.protocol.Keys;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class SubscriberGroupTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int KEY_COUNT = 128;

  /**
   * Each command for a channel decodes its groups. A copy per key allocates over 500 bytes per key.
   */
  @Test
  void decodingDoesNotCopyTheUndrainedKeys() {
    SubscriberGroup group = new SubscriberGroup("process");
    for (int index = 0; index < KEY_COUNT; index++) {
      group.addUndrainedKey(Keys.FIRST_COUNTER + index);
    }
    RecordWriter writer = new RecordWriter(RecordWriter.NEWEST_VERSION, 64);
    group.encode(writer);
    RecordSection section = writer.toSection();
    // The first calls load classes.
    SubscriberGroup.decode(new RecordReader(section));
    THREADS.getCurrentThreadAllocatedBytes();

    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    SubscriberGroup decoded = SubscriberGroup.decode(new RecordReader(section));
    long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;

    assertThat(decoded.takeUndrainedKeys()).hasSize(KEY_COUNT);
    assertThat(allocatedBytes / KEY_COUNT).isLessThan(150);
  }
}
