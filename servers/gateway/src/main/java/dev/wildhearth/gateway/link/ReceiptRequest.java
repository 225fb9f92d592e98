package dev.wildhearth.gateway.link;

/**
 * A request for a receipt, sent at {@code sendNanos} at the end of a flush. Offsets count a connection's output.
 *
 * @param startOffset where the flush started
 * @param endOffset what the receipt confirms
 * @param isLimited whether the flush had more to send than the link's capacity
 */
record ReceiptRequest(long sendNanos, long startOffset, long endOffset, boolean isLimited) {
    long getFlushBytes() {
        return endOffset - startOffset;
    }
}
