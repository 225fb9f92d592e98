# TLS handshakes in a burst

## Problem

On separate machines, edits resumed 2.3 to 3.7 s after a partition of all three lock replicas healed, although a leader
was elected within 0.15 s. 66 nodes reopened about 250 mutual-TLS connections to each replica, and the leader's event loop
was saturated for about 2 s.

## Method

A newly started lock replica on three cores, with two live peers, accepts bursts of 250 connections from 66 certificates.
The clients only complete TLS. A figure is the event loop's CPU time (`schedstat`) divided by 250. It includes the
replica's other work, which is 54 to 75 ms per second. The machine was shared, so runs differ by up to a factor of two.

## Profile of the second burst

| Part | Share of the event loop |
|---|---|
| BoringSSL: key exchange, signing and verification | 25% |
| JDK trust manager: PKIX validation | 16% |
| Netty's `SslHandler` and engine | 15% |
| zlib compression of the certificate, which Netty enables by default | 4% |
| Checking the key files' attributes | 3% |
| Selecting the key material | 2% |
| Sockets, pipelines and Raft | the rest |

Three guesses were wrong. Key material is cheap, the session cache has no samples, and neither has the JDK's ECDSA
verification once the JDK has seen the certificate.

## Options

Milliseconds per handshake in the second burst, three alternating runs each:

| Change | Event loop | Decision |
|---|---|---|
| None | 1.94, 2.88, 2.46 | |
| Cache of validated client certificates | 1.76, 1.59, 2.79 | Adopted |
| No certificate compression | 1.90, 2.33, 2.61 | Adopted because of the profile; alone it is within the noise |
| `USE_TASKS` off | 2.57, 1.81, 3.22 | No gain |
| Those three | 1.55, 1.28, 1.39 | |
| Those three, and file attributes compared without formatting | 1.17, 1.69, 1.55 | No further gain |
| X25519 as the only group | 1.72, 2.88, 2.54 | No gain, and it rules out post-quantum key exchange |
| Cache, no compression, and handshake tasks on two other threads | 0.71, 1.13, 0.75, plus 0.54 on those threads | Not adopted |

Other threads move the work without removing it, and add concurrency to the transport that no fault test has covered.
They are the next step if the event loop still saturates: pass an executor to `newHandler` in `FrameSocket`.

## Result

`CachingTrustManager` and no compression, four alternating runs each:

| Burst | Before, ms | After, ms | Saving of the median |
|---|---|---|---|
| First | 3.49, 3.96, 4.49, 3.87 | 3.05, 3.26, 2.19, 2.75 | 26% |
| Second | 1.78, 1.32, 2.07, 1.65 | 1.45, 1.22, 1.10, 1.26 | 28% |
| Third, after an explicit garbage collection | 2.06, 1.57, 1.76, 2.30 | 1.04, 1.17, 1.34, 0.95 | 42% |

The cache key is the whole encoded certificate, a hit checks the validity period, and a changed key file creates a new
context with an empty cache. These runs do not measure the recovery time after a partition.

## Runs of the full scenario

These valid runs of 458ab4f8 shared the 32-core machine two at a time, with 0.005 cores of steal time. One later run of 6ce08583, alone and with the changes to pacing, frames and stores, met all limits.

| Figure | Default: two runs | `max_admission_delay: 20ms`: two runs | Limit |
|---|---|---|---|
| Worst p99 of edits during the wave, ms | 190, **244** | **218**, **258** | 200 |
| The same once full | 92, 124 | 153, 171 | 200 |
| The same 38 to 58 s after the crash | 153, **210** | 174, **285** | 200 |
| p99 of visibility once full, ms | 99, 127 | 129, 191 | 200 |
| The same after the crash | 162, **209** | **209**, **225** | 200 |
| Players online once full | 4,576, 3,902 | 4,822, 4,490 | At least 3,000 |
| p99 of loading a view, s | 0.7, 1.0 | 1.0, 1.2 | 3 |
| p99 of reconnecting, s | **8.2**, 6.9 | 4.9, 7.1 | 8 |

In those phases no edit failed and every waiting player had a position. For about 30 s after the crash, which the scenario does not limit, the p99 is
several seconds; with 20 ms it reached the timeout of 10 s.
