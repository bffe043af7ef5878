package io.tierflow.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class ByteRangeTest {
  @Test
  void sharesTheArrayOfASubstring() {
    byte[] array = {1, 2, 3, 4};

    assertThat(ByteRange.of(UnsafeByteOperations.unsafeWrap(array).substring(1, 3)))
        .isEqualTo(new ByteRange(array, 1, 2));
  }

  @Test
  void hasTheContentsOfEveryKindOfByteString() {
    ByteString first = ByteString.copyFromUtf8("a".repeat(300));
    ByteString rope = first.concat(ByteString.copyFromUtf8("b".repeat(300)));
    ByteString direct =
        UnsafeByteOperations.unsafeWrap(ByteBuffer.allocateDirect(8).putLong(0, 12_345));
    for (ByteString bytes : List.of(ByteString.EMPTY, first, rope, rope.substring(299), direct)) {
      ByteRange range = ByteRange.of(bytes);

      assertThat(ByteString.copyFrom(range.array(), range.offset(), range.length()))
          .isEqualTo(bytes);
    }
  }
}
