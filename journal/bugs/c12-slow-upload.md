# C12: Python could not send a large query over a slow link

**Found by.** Independent tester (model), part `clients`.

**Symptom.** A 3.2 MB track over 1 Mb/s failed with a write timeout while bytes flowed.

**Cause.** A socket's timeout limits a whole `sendall`.

**Fix.** The body is sent in parts of 16 KiB, each with its own timeout. That alone still failed in one of two runs of the
reproduction, because the bytes in the kernel's send buffer counted towards the wait for the response.
`TCP_NOTSENT_LOWAT` now limits them to one part.

**Cost and limits.** The client sets that option only on Linux.

**Test.** `test_slow_upload.py`
