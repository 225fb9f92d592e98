# client-67: a stranger's chat fills a slow link

See [client-59](client-59.md) for the cause and the fix.

**What remains.** On real processes and 128 kbit/s, the usual reply now takes 0.3 to 0.5 s instead of 3.5 to 4.7, and new chunks arrive in 1.4 s.
In two runs the slowest reply still took 1.7 s, against the tester's limit of 1.5 s and 0.4 s without the chat. The machine had a load average of 140, and the simulation shows no such peaks.

The suspected cause is that one late receipt becomes the round trip without a queue, which enlarges both the estimated rate and the window for a moment.
Sizing the shared window by the lowest round trip ever seen was not tried, because it could starve entities after a route has become longer.
