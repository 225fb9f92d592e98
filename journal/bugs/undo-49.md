# undo-49: See [rule-28](rule-28.md)
