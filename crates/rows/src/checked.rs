/// Completes serde's traits for a type that derives them with `#[serde(remote = "Self")]`, so that no value is
/// decoded for which its method `flaw(&self) -> Option<&'static str>` finds one. The encoding is the derived one.
#[macro_export]
macro_rules! checked_when_decoded {
    ($type:ty) => {
        impl serde::Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
                <$type>::serialize(self, serializer)
            }
        }

        impl<'de> serde::Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(
                deserializer: D,
            ) -> std::result::Result<Self, D::Error> {
                let value = <$type>::deserialize(deserializer)?;
                match value.flaw() {
                    Some(flaw) => Err(serde::de::Error::custom(flaw)),
                    None => Ok(value),
                }
            }
        }
    };
}
