package io.tierflow.loadtest.chaos;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Forwards a loopback port to a gateway. To its clients, closing it looks like a kill. */
final class ResettingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
  private final Thread acceptor;

  ResettingProxy(InetSocketAddress target) throws IOException {
    acceptor = Thread.startVirtualThread(() -> acceptConnections(target));
  }

  InetSocketAddress getAddress() {
    return new InetSocketAddress(listener.getInetAddress(), listener.getLocalPort());
  }

  @Override
  public void close() throws IOException {
    listener.close();
    acceptor.interrupt();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void acceptConnections(InetSocketAddress target) {
    try (listener) {
      while (true) {
        Socket client = listener.accept();
        sockets.add(client);
        // A killed process resets the connections with unread data, and closes the others.
        client.setSoLinger(sockets.size() % 4 == 1, 0);
        Socket server = new Socket(target.getAddress(), target.getPort());
        sockets.add(server);
        Thread.startVirtualThread(() -> forwardBytes(client, server));
        Thread.startVirtualThread(() -> forwardBytes(server, client));
      }
    } catch (IOException _) {
      // The proxy was closed, or the gateway is down. Either way, clients are now refused.
    }
  }

  private static void forwardBytes(Socket source, Socket target) {
    try (source;
        target) {
      source.getInputStream().transferTo(target.getOutputStream());
    } catch (IOException _) {
      // The other direction or the proxy has closed a socket.
    }
  }
}
