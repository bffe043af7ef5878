package io.tierflow.integration.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.integration.support.ClusterTest;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/**
 * An idle stream survives if its client's pings are permitted. grpc-java closes a connection at the
 * third early ping, and by default counts any ping within 5 minutes as early.
 */
class KeepAliveTest extends ClusterTest {
  private static final byte[] PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(UTF_8);
  private static final byte[] SETTINGS_FRAME = HexFormat.of().parseHex("000000040000000000");
  private static final byte[] PING_FRAME = HexFormat.of().parseHex("00000806" + "00".repeat(13));
  private static final int SETTINGS_TYPE = 4;
  private static final int GOAWAY_TYPE = 7;
  private static final int ACK_FLAG = 1;

  @Test
  void permitsAPingEveryFiveSeconds() throws Exception {
    try (Socket socket = new Socket("127.0.0.1", cluster.getGrpcPort(0))) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      assertThat(isAccepted(socket, PREFACE)).isTrue();
      assertThat(isAccepted(socket, PING_FRAME)).isTrue();
      assertThat(isAccepted(socket, PING_FRAME)).isTrue();

      Thread.sleep(5500);

      assertThat(isAccepted(socket, PING_FRAME)).isTrue();
    }
  }

  /** Returns whether the server acknowledges a SETTINGS frame that follows {@code bytes}. */
  private static boolean isAccepted(Socket socket, byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
    socket.getOutputStream().write(SETTINGS_FRAME);
    DataInputStream input = new DataInputStream(socket.getInputStream());
    while (true) {
      int lengthAndType = input.readInt();
      int flags = input.readByte();
      input.skipNBytes(Integer.BYTES + (lengthAndType >>> 8));
      int type = lengthAndType & 0xff;
      if (type == GOAWAY_TYPE || (type == SETTINGS_TYPE && flags == ACK_FLAG)) {
        return type == SETTINGS_TYPE;
      }
    }
  }
}
