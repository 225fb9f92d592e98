package dev.wildhearth.protocol;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Negotiation of the protocol's optional features. The gateway and the SDK implement every {@link Feature}. */
public final class Features {
    private Features() {}

    public static Set<Feature> getSupported() {
        return EnumSet.complementOf(EnumSet.of(Feature.FEATURE_UNSPECIFIED, Feature.UNRECOGNIZED));
    }

    /** Returns those of {@code peerFeatures}, from a {@link Hello} or a {@link Welcome}, that this build supports. */
    public static Set<Feature> selectSupported(List<Feature> peerFeatures) {
        Set<Feature> features = getSupported();
        features.retainAll(peerFeatures);
        return features;
    }
}
