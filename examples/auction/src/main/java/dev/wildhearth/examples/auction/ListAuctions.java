package dev.wildhearth.examples.auction;

import dev.wildhearth.api.QueryTransaction;
import dev.wildhearth.api.Rule;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;

/** Answers with a page of {@link Auction}s, in the order of their ends. The payload is the 32-bit index of the first. */
final class ListAuctions implements Rule<Integer, QueryTransaction> {
    private static final int PAGE_SIZE = 10;

    @Override
    public Integer decodePayload(byte[] payload) throws IOException {
        return new DataInputStream(new ByteArrayInputStream(payload)).readInt();
    }

    @Override
    public void apply(Integer startIndex, QueryTransaction transaction) {
        List<String> keys = transaction
                .findRecord(Auction.INDEX_NAME)
                .map(index -> index.getData().listKeys(Auction.INDEX_KEY_PREFIX))
                .orElse(List.of());
        var reply = new ByteArrayOutputStream();
        for (String key : keys.stream().skip(startIndex).limit(PAGE_SIZE).toList()) {
            reply.writeBytes(Auction.loadFrom(transaction.getRecord(Auction.getRecordName(Auction.parseId(key))))
                    .withUnixEnd(transaction)
                    .toBytes());
        }
        transaction.setReply(reply.toByteArray());
    }
}
