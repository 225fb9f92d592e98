package dev.wildhearth.gateway.region;

/** Which clients learn the gateways' addresses and are sent to their region's gateway. */
public enum RedirectMode {
    /** Those that connected to this gateway's own address, and so can reach the others too. */
    DIRECT,
    /** Also those that came through a load balancer or another name. */
    ALL,
    NONE
}
