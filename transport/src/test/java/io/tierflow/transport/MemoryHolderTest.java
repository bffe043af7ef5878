package io.tierflow.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MemoryHolderTest {
  /** Connects to the port in its argument, starts the holder, and echoes what it reads. */
  static final class Node {
    private Node() {}

    public static void main(String[] arguments) throws IOException {
      try (Socket socket =
          new Socket(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[0]))) {
        MemoryHolder.startProcess();
        socket.getInputStream().transferTo(socket.getOutputStream());
      }
    }
  }

  @Test
  void socketOfAKilledProcessClosesWhileItsMemoryIsStillHeld() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Process node = startNode(listener.getLocalPort());
      try (Socket socket = listener.accept()) {
        ProcessHandle holder = waitForChild(node);
        Path holderDirectory = Path.of("/proc", Long.toString(holder.pid()));
        sendSignal("TERM", holder);
        socket.getOutputStream().write(1);
        assertThat(socket.getInputStream().read()).isOne();
        // A stopped holder cannot exit, which shows the order of events without a clock.
        sendSignal("STOP", holder);
        try {
          node.destroyForcibly().waitFor();

          assertThat(socket.getInputStream().read()).isEqualTo(-1);
          assertThat(Files.readString(holderDirectory.resolve("maps"))).contains("libjvm.so");
        } finally {
          sendSignal("CONT", holder);
        }
        // A zombie has no memory, and waits for whichever process has adopted it.
        while (holder.info().command().isPresent()) {
          Thread.sleep(10);
        }
      } finally {
        node.destroyForcibly();
      }
    }
  }

  private static Process startNode(int port) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-Xmx32m",
            // Every class is then read from a file, so loading one too late crashes the process.
            "-Xshare:off",
            "-cp",
            System.getProperty("java.class.path"),
            Node.class.getName(),
            Integer.toString(port))
        .start();
  }

  private static ProcessHandle waitForChild(Process node) throws InterruptedException {
    while (true) {
      Optional<ProcessHandle> child = node.children().findAny();
      if (child.isPresent()) {
        return child.get();
      }
      Thread.sleep(10);
    }
  }

  private static void sendSignal(String signal, ProcessHandle process) throws Exception {
    String command = "kill -s " + signal + " " + process.pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }
}
