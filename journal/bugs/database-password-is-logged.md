# A PostgreSQL URL is logged with its password

**Found by** an independent test of 0.4.0.

**Symptom.** `postgresql://USER:PASSWORD@HOST/DATABASE` was refused, after a warning of the driver that had the password.

**Cause.** `Driver.parseURL` logs what it cannot parse. With a port, the same form parses: `USER:PASSWORD@HOST` becomes the host name, which each failed connection would report.

**Fix.** The parser's loggers are off, and a host with `@` is refused. **Cost.** None.

**Test.** `PostgresUrlTest`.
