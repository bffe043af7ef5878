package io.tierflow.runtime;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.runtime.DiskSpace.Purpose;
import io.tierflow.runtime.DiskSpace.Reservation;
import org.junit.jupiter.api.Test;

class DiskSpaceTest {
  private long usableBytes = 1000;
  private final DiskSpace space = new DiskSpace(() -> usableBytes, 400);

  @Test
  void leavesAPartOfTheMinimumThatDependsOnThePurpose() {
    assertThat(space.getAvailableBytes(Purpose.SLOT_MOVE)).isEqualTo(600);
    assertThat(space.getAvailableBytes(Purpose.SNAPSHOT)).isEqualTo(800);
    assertThat(space.getAvailableBytes(Purpose.COMPACTION)).isEqualTo(900);
    assertThat(space.tryReserve(Purpose.SLOT_MOVE, 601)).isNull();

    usableBytes = 80;
    assertThat(space.getAvailableBytes(Purpose.SNAPSHOT)).isZero();
    assertThat(space.getAvailableBytes(Purpose.COMPACTION)).isEqualTo(40);
  }

  @Test
  void countsReservedBytesOnceUntilTheyAreReleased() {
    Reservation reservation = requireNonNull(space.tryReserve(Purpose.SNAPSHOT, 500));
    assertThat(space.tryReserve(Purpose.SNAPSHOT, 301)).isNull();

    usableBytes -= 200;
    assertThat(reservation.consumeBytes(200)).isTrue();
    assertThat(space.getAvailableBytes(Purpose.SNAPSHOT)).isEqualTo(300);

    reservation.close();
    reservation.close();
    assertThat(space.getAvailableBytes(Purpose.SNAPSHOT)).isEqualTo(600);
    assertThat(reservation.consumeBytes(1)).isFalse();
  }
}
