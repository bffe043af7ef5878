package io.tierflow.runtime;
public final class Tune {
  public static volatile int period = -1, early, hold = 10000, full = 95, a, b;
  public static volatile String layout = "";
  public static final java.util.concurrent.ConcurrentHashMap<String, long[]> COUNTS = new java.util.concurrent.ConcurrentHashMap<>();
  public static void count(String k, int bytes) { long[] c = COUNTS.get(k); if (c == null) COUNTS.put(k, c = new long[2]); c[0]++; c[1] += bytes; }
  static {
    String file = System.getProperty("tune.file");
    if (file != null) Thread.ofPlatform().daemon().name("tune").start(() -> {
      while (true) try {
        Thread.sleep(200);
        java.util.Properties p = new java.util.Properties();
        p.load(new java.io.StringReader(java.nio.file.Files.readString(java.nio.file.Path.of(file)).replace(',', '\n')));
        period = Integer.parseInt(p.getProperty("p", "-1")); early = Integer.parseInt(p.getProperty("e", "0"));
        hold = Integer.parseInt(p.getProperty("h", "10000")); full = Integer.parseInt(p.getProperty("f", "95"));
        a = Integer.parseInt(p.getProperty("a", "0")); b = Integer.parseInt(p.getProperty("b", "0"));
        layout = p.getProperty("l", "");
        if (a == 0 && !COUNTS.isEmpty()) { StringBuilder t = new StringBuilder(); COUNTS.forEach((k, c) -> t.append(k + "=" + c[0] + "/" + c[1] / c[0] + "B ")); COUNTS.clear(); java.nio.file.Files.writeString(java.nio.file.Path.of(file + ".counts" + ProcessHandle.current().pid()), t); }
      } catch (Exception e) {}
    });
  }
}
