# Open: TCP between members starves through NAT and a tunnel

**Found by** the tester of the fixes for routers (a model).

**How it shows.** A member behind VXLAN and masquerading downloaded from another member at 18 to 35% of its cap, in six runs of six.
It still did once [TCP was queued as TCP below a tunnel](wrapped-tcp-misses-its-cap.md).

**Cause.** Not traced. It takes both caps, so the sender may pay twice. No fix was tried, and it has no test yet.
