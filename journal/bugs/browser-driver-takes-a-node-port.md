# The browser's driver took a restarting node's port

**Found by** a whole run of the tests, in which `LocalRestartTest` failed with "Address already in use". `ss` showed `chromedriver` on that port.

**Cause.** Selenium chooses a random unused port below the ephemeral range, where the test clusters have theirs. A node's port is unused during its restart.

**Fix.** The driver gets a port from the clusters' allocator. The product had no fault.
