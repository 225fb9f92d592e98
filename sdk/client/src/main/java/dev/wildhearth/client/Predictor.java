package dev.wildhearth.client;

/** Says what an action will change. A game with rules of its own handles those, and passes the rest to {@link #BUILT_IN}. */
public interface Predictor {
    /** Predicts placing, breaking, igniting, moving items and accepting a trade. */
    Predictor BUILT_IN = new BuiltInPredictor();

    /** {@code view} already includes the predictions of all earlier edits. */
    Prediction predictChanges(Action action, VisibleWorld view);
}
