"""The built-in fraud model, in NumPy."""

from fallowmere.models.fraud.model import FraudModel, ModelSize, create_fraud_model, restore_fraud_model

__all__ = ["FraudModel", "ModelSize", "create_fraud_model", "restore_fraud_model"]
